# A recovery revoked a grant that its gap had extended

## Who found it

A tester, a model, who used the console of 0.6.0.

## How it showed

A grant was backed up, extended and recovered after its old end. `recover apply` revoked it, although the runbook says
that this waits for `time confirm`.

## Cause

It waited only if the outage happened to put the time in doubt, and then only until the measured time reached the end.

## Fix

A recovery of grants that have ends holds every end after its gap's start until the time is confirmed. Such an end can
still be extended, and the runbook now says to do that first.

## Test

`RecoveryTest.anEndThatTheGapMayHaveMovedIsOnlyHeldUntilTheTimeIsConfirmed`. It was not run without the fix, and the
find had no script.

## Cost, and what is left

Every such recovery needs `time confirm`, as nearly all did. An export still cannot move an end later, since a
confirmation promises never to do that. An extension that nobody sends again is therefore lost.
