# A small step back dropped the doubt of a step ahead

## Who found it

A model tester. Its form with a reboot came from [an earlier fix](rebooted-leader-misses-step-back.md).

## How it showed

With one node away, the others rebooted an hour ahead, and only held a grant that had half an hour left. Their clocks then
went three minutes back, and they revoked it.

## Cause

A doubt was one signed number, so it could say that the clocks may be ahead or that they may be behind. A step back had
to replace the leader's guess.

## Fix

A doubt now has both sides, in `Jump`. An end is held by the latest time that may be right, and revoked by the earliest.
A step moves both, and the members' answers narrow only the guess. The setting `clock-jump-ahead` has the side behind as
a third number. A node that notices a step after the log has told of it goes back to the whole earlier doubt.

Keeping the sum of the guess and the step was weighed and dropped. It still revokes early once the step back is larger
than what is left of the guess.

Steps that running nodes have all seen still add up to one number, as before.

## Test

`WrongClocksTest.aStepBackLeavesTheRestOfASilenceInDoubt` failed without the fix. `aSilenceHidesNoLaterStepBack` checks
what the fix must keep.

## Cost

After a guess and a step back, revokes wait for the absent member, or for a day. A withdrawal in that time can have
[a shorter day](two-doubts-shorten-withdrawals-day.md). No release has the setting yet. Not timed.
