# Revoked rows stayed in dumps and replicas unless a purger was started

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
set-up. It asks about all the roles that `hide_values` has set up, so a reader needs no `DELETE` beside a writer that
has it. To let every reader purge would let it delete live rows, since the server must take its word for what is
revoked.

A table without a primary key [is purged too](table-without-key-is-not-purged.md). Three more ways to keep rows for ever
were then closed.

- Nothing purged where no Java component ran. `fenceline purge` is such a component and nothing else.
- A purge missed the rows that a table's own policy hid from its role. A function that found them as the owner was not
  built. The server does not know which tickets are revoked, so a role that was shown those rows' tickets could have any
  of them deleted, and the policy would no longer protect them. `verify` now refuses the table until some purger's role
  plainly gets every row.
- Any cascading key from a table that the owner could not read kept all rows. A protected table's own triggers stop an
  action that reaches a live row, so such a key is now simply tried. `verify` refuses the other keys, and names the
  grant.

No purge can keep the deadline, since a dump reads the snapshot in which it began, and a delayed replica keeps the row.
That is the limit that a receipt does not promise erasure.

## Test
`PurgeIT.revokedRowsGoWithoutBeingAskedForUnlessTheOwnerSaysOtherwise`, `moreRowsThanOneScanKeepsGoOverOneConnection`
and `aPurgerThatKeepsFailingEndsWithItsGuard` failed before. `OwnersIT.aTableOfVersion3IsBroughtUpToDate` covers the
upgrade. `PurgeIT.aTableThatNothingCanPurgeIsRefusedAtStartUp` failed before too.
`aTableWhosePoliciesHideRowsFromEveryPurgerIsRefusedAtStartUp` replaces an expected failure, and asks for the refusal,
and for the row to go once its remedy is followed. `BackfillIT` runs the command. It passed alone and failed after its neighbours, which had made the table's owner a component. A role that was granted only the view then counted as a purger, although every sweep was denied. It no longer counts, and the test now sets that case up itself.

The tests' servers set `fenceline.purge` to off, since most tests need their revoked rows to stay, and a purge would
hide a row that landed late.

## Cost
After revokes, each component that may delete scans the tickets of its tables, for a tenth of the time at most. A revoke
by mistake now deletes rows that an owner could have brought back.
