# A table whose keys were only on its partitions was not purged

## Who found it
A tester, a model, left it as a lead. A fixer, also a model, reproduced it.

## How it showed
The default purge left such a table's revoked rows for as long as the test waited, which was 2 minutes.

## Cause
A purge named rows by their primary key, and the table itself had none. Partitions are purged only through their table.

## Fix
The key only spared a scan, since the deletion also demands a revoked ticket. A table without one is now scanned for
those tickets, and loses 100,000 rows at most in each transaction. That covers every table without a key.

## Test
`PurgeIT.aTableWhoseKeysAreOnlyOnItsPartitionsIsPurgedByDefault` and
`aTableWithNoKeyLosesItsRevokedRowsAndNoneThatLookTheSame` failed before.

## Cost
Such a table is scanned once more for each 1,000 revoked tickets.
