# A recovery's hold, and a hold that a gap lost, were never closed for a reader

## Who found it

A tester, a model, on the programs of 0.6.0. The second half was that tester's lead.

## How it showed

A recovery sends a hold that names nobody. The export confirmed no grant, so `recover finish --revoke` ended them all.
The log then listed no hold and new grants were live, but a reader that followed the manual stopped its whole app for good.

A party that had been told of a hold which the gap then lost was never told that it was over. Nor was anyone told that
an unfinished recovery's hold ends with the next restore or recovery.

## Cause

The ledger let these holds lapse by a change of state, and readers learn only from events.

## Fix

Under version 9 of the entries, an open recovery that holds no grant takes one more position, for a confirmation that
frees none. A gap names the hold of the recovery before it in `closes`, and its signal has `closes_after`, the last
receipt that was kept. See [the options](../closing-lapsed-holds.md).

The same event tells a grant's history when the recovery emptied. A confirmed grant that was revoked after
`recover finish` had kept "if the recovery still held it then" whenever another grant had ended by an ordinary revoke.

## Test

`WatchFaultsIT.aRecoveryThatConfirmsNothingClosesItsHoldOnce` and `theNextGapClosesTheHoldOfARecoveryThatWasNeverFinished`,
`OutboxTest.aGapClosesTheLostHoldsAndThatOfTheRecoveryBefore` and
`GrantStatusIT.andIsOnNoneOnceItHoldsNothingHoweverTheOthersEnded`. `GapSimulation` follows the events as a reader does,
and the planted bug is `recovery-never-closes-its-hold`.

## Cost

One receipt for each recovery, and a field in its state. A recovery that was finished before the upgrade gets its
receipt with the first request of version 9. Not timed.
