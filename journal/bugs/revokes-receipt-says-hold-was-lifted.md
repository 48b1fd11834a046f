# A revoke's receipt said that a hold was lifted

## Who found it

A model tester of [the fix for lifts](lifts-receipt-says-work-stopped.md), before its release.

## How it showed

In a recovered log, an app's revoke had `lifted_by` and no `stopped_by` for its open work.

## Cause

I told a lift by the values that it left in cells. A recovery marks a revoked app's cell with such a value too.

## Fix

The ledger notes which positions are lifts.

## Test

`RecoveryTest.anAppsRevokeIsNotTakenForALift`, which was not run without the fix. The tester's script showed the bug.

## Cost

One bit for each recent revoke.
