# A long stop hid a step of the clocks

## Who found it

A model tester, who tried the fixes for clocks.

## How it showed

The log was stopped for 2 minutes, and all clocks stepped 85 s ahead. It then revoked a grant that had 63 s left.

## Cause

`ClockJumps` allowed a quarter of the time between two readings for drift. The same allowance hid a step back, and a step
during a pause or a time with no leader. It also wore away the doubt about a step while the nodes disagreed on its size.

## Fix

No drift is allowed, except for a step back after over a day. The first design changed only what a starting node makes of
a step ahead, which would have left those other cases.

## Test

The three tests `aLong...HidesNoStep...` in `WrongClocksTest`, and
`ClockJumpsTest.aStepBackOnWhichTheNodesNeverAgreeIsInDoubtForADay`.

## Cost

A node whose boot clock drifts by over a minute while it is away takes that for a step. If it leads within a day, it holds
ends early, or revokes held ones late, by that drift. A step ahead stays in doubt for as long as the nodes differ by over
10 s. Not timed.
