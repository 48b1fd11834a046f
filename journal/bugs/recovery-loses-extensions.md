# Open: a recovery loses the extensions of its gap

## Who found it

A tester, a model, who used the console of 0.6.0.

## How it showed

A grant that was extended in the gap is revoked at its old end, although the export has the new one.

## Cause

A confirmation takes the earlier of the two ends, so that a wrong export cannot lengthen access.

## Fix

Only [in part](recovery-revokes-extended-grant.md): the revoke now waits for `time confirm`, and the extension can be
sent again until then. `recover confirm` could name the grants whose export has a later end, which was not tried.

## Test

`RecoveryTest.anEndThatTheGapMayHaveMovedIsOnlyHeldUntilTheTimeIsConfirmed` shows both outcomes.

## Cost, and what is left

The runbook has the step.
