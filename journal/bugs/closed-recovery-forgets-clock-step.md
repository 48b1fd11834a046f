# A closed recovery forgot a step of the clocks

## Who found it

A model tester, who tried the fixes for clocks.

## How it showed

All clocks stepped an hour ahead before `recover apply`, and the nodes were restarted in turn. The opening then revoked
a grant that had 30 minutes left.

## Cause

It came from the fix that [puts ends off](lost-ticket-can-count-as-revoked.md). The leader skipped the part that also
logs a jump.

## Fix

A closed recovery's leader logs the jump, with an entry that closes no hold.

## Test

`RecoveryTest.aStepOfTheClocksIsLoggedWhileTheRecoveryIsClosed`.

## Cost

Not timed.
