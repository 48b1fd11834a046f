# Partly fixed: a recovery missed some holds

## Who found it

A fixer, a model, from reading the code. A tester, also a model, found the third case in a record of clients' requests.

## How it showed

A second export that put a confirmed grant's start in the gap changed nothing. A hold on an app with no live grant left
no trace in hosts' tables. A hold on a grant that the gap had revoked and given again was in the tables, and `recover
apply` passed over it.

## Cause

Each step looked only at live, unconfirmed grants. But a hold also keeps a grant from being given, and a confirmation
can be wrong.

## Fix

`recover confirm` places an ordinary hold on a confirmed grant that a later file contradicts. Making it unconfirmed
again was rejected, since `recover finish --revoke` would then end it unseen. An app's cell is held even with no live
grant. The log lists ended grants that still have their numbers, and the command holds those that a table shows as held,
even if a revoke by hand came first.

## Test

`GapEvidenceIT` has all three. `LostTicketsTest.hostsHearOfAHoldOnAPatientWithNoGrant` is the expected failure.

## Cost, and what is left

If the gap gave an ended grant's number to a stranger and held that stranger, the ended grant gets the hold.

A table has numbers and no names, as promised. So no fix can have it show a hold on someone who has no number in the
recovered state. No fix is left to try for that. Its receipt brings such a hold back.

## A hold on an unconfirmed grant

A grant that an earlier recovery had yet to confirm was held already, so a second hold changed no cell. Its turns now move on
by a whole cycle when the first other hold opens, and again when the last is lifted. Every guard still reads that as the
recovery's hold, and only a further recovery tells 5 modulo 8 from 1. A recovery starts each cell at 1 modulo 8.

Two wrong turns, both caught by `GapEvidenceIT.noStepHidesWhatALaterOneShows`. Moving the cell only once would have cost no room, but
brought a lifted hold back. And the feeds that an agent appends to its saved table had the recovery's hold in them. The saved cell had hidden
that while the cell never moved, so the reader now takes it out of both.

Such a hold takes two cycles, so after about 50 of them the band is full. The cell then stays as it is, whether it shows a hold or not.
`aSecondRecoveryFindsAHoldOnAGrantThatTheFirstHadYetToConfirm` runs the commands. `recovery.pml` was not extended, since no verdict changes.

## For 0.6.1

A reviewer proposed that the band's last step should always show a hold. Counting the turns showed that it does: the
last step ends at 413, which shows one. The hole was a cell that enters a recovery with its band full already. The
reader now takes any cell in a full band as held, which costs at most a needless hold and changes no entry.
`CarriedCellsTest` tries every value. A table still cannot name someone who has no number.

"No fix is left to try" is true only of the table as it is. Hosts could be fed a keyed hash of each held target that has no
cell, and a recovered log could then hold a grant whose hash a saved table has. That changes the feed, the agent's file and
the ledger's check of every new grant, and puts something of a name on each host. It was weighed, and not built.
