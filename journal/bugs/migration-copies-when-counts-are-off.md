# With `track_counts` off, a copy without tickets committed

## Who found it
An independent tester, a model, on release 0.4.0.

## How it showed
A migration copied a protected table's values to a plain table, which was read after the receipt. A search for other
uses of the counts found three more leaks or stops: `CREATE TABLE AS` under a ticket, a large object, and a migration's
change of a published table.

## Cause
Those checks took a count of zero for "nothing was read or written", and the counts are optional.

## Fix
To refuse a migration while the setting is off was the first idea. A superuser's script can turn it off and on again
between the two looks, so the checks now rest on locks, and the counts can only add to what those show.

A table's own lock cannot show a read, since a view over it takes the same one, and `begin_migration` itself makes such
views again. A query also locks all the table's indexes, so one index that is not locked shows that none ran. A table
with no index counts as read once it is locked. A table is written if it has a writer's lock, or is new and not empty.

Locks cannot tell a large object's read from its write, nor one statement's writes from its transaction's. Those two
checks still read the counts, and refuse while they are off. `verify` names the setting.

## Test
`MigrationsIT.aCopyIsRefusedThoughNoStatisticsShowIt`, `noChangeIsPublishedUnderTheWrongName` and
`SetUpIT.withoutStatisticsNoCopyCommits` failed before. `aMigrationThatOnlyNamesAProtectedTableMayFillAnother` keeps the
usual new look-up table working.

## Cost
A migration that reads protected rows now also fails if it only deletes from an undeclared table.
