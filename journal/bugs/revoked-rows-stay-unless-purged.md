# Revoked rows stayed in dumps and replicas unless a purger was started, in part

## Who found it
A reader of the manual of release 0.3.0, a model.

## How it showed
A revoked row stays in the stored table, where a superuser, a dump or a replica reads it.

## Cause
PostgreSQL puts those readers above row security, and only a purger deletes rows.

## Fix
A guarded data source now purges each protected table that its role may delete from. That needed four other changes.

- A purge used two connections at once, which would have starved a small pool. It now finds 100,000 rows at most, gives
  its connection back, and then deletes them.
- A purger whose sweeps failed went on for ever after its guard was closed. It now ends, and backs off until then.
- A data source that lends one connection to all is left alone, since a purge would commit the application's work.
- An upgrade deletes nothing. Release 0.3.0 could give a valid row another patient's ticket, and the owner can bring
  such a row back only while it is stored. So older tables are marked, and the script says how to take the mark off.

`verify` refuses a table that is to be purged if no component's role may do it. Our own consent example was such a
set-up. It asks about all the roles that `hide_values` has set up, so a reader needs no `DELETE` beside a writer that has
it. To let every reader purge would let it delete live rows, since the server must take its word for what is revoked.

The rest stays open, and no purge can keep the deadline. A dump reads the snapshot in which it began, and a delayed
replica keeps the row. Nothing can delete while no such component runs. Python has no purge. A
table without a primary key [is now purged too](table-without-key-is-not-purged.md). A tester, also a model, found that
a purge misses the rows that a table's own policy hides from its role. That cannot be mended in that role. The server
does not know which tickets are revoked, so a role that was shown those rows' tickets could have any of them deleted,
and the policy would no longer protect them.

## Test
`PurgeIT.revokedRowsGoWithoutBeingAskedForUnlessTheOwnerSaysOtherwise`, `moreRowsThanOneScanKeepsGoOverOneConnection`
and `aPurgerThatKeepsFailingEndsWithItsGuard` failed before. `OwnersIT.aTableOfVersion3IsBroughtUpToDate` covers the
upgrade. `PurgeIT.aTableThatNothingCanPurgeIsRefusedAtStartUp` failed before too.
`OpenBugsIT.aPurgeFindsTheRevokedRowsThatAPolicyHidesFromItsRole` is expected to fail.

The tests' servers set `fenceline.purge` to off, since most tests need their revoked rows to stay, and a purge would
hide a row that landed late.

## Cost
After revokes, each component that may delete scans the tickets of its tables, for a tenth of the time at most. A revoke
by mistake now deletes rows that an owner could have brought back.
