# Two doubts of the clocks shorten a withdrawal's day

## Who found it

A model that was fixing [a related bug](small-step-back-drops-doubt-of-step-ahead.md). It comes from that fix and from
[an earlier one](step-back-hides-later-step-ahead.md), both of which keep valid grants from being revoked.

## How it showed

In a unit test, the clocks stepped ten hours back, and a rebooted leader then doubted a longer silence. A grant was
withdrawn, and the clocks were put right. Its hold became a revoke within 15 hours. It has not been shown on the running
programs.

## Cause

A withdrawal is dated by the jump in the log's entries. While a jump ahead is in doubt too, the step back is only in a
setting, so the date is too early by that step.

## Fix

None was tried, for lack of time. Entries must carry both sides of the doubt, which needs a new version of their format.

## Test

`WrongClocksTest.aStepBackBesideASilenceShortensNoWithdrawalsDay` is expected to fail.

## Cost

None.

## Fixed since
Under [the rule of measured time](../measured-time.md), a withdrawal's day runs from the latest time to the earliest, and there is
only one doubt. `WrongClocksTest.aStepBackBesideAnOutageShortensNoWithdrawalsDay` tests it.
