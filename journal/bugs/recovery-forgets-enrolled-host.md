# A recovery forgot an enrolled host that was stopped

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

The host got no credential and was not named.

## Cause

The fleet was taken from the registry, which has only hosts that run.

## Fix

It also has every host of which the log has a record under its last authority.

## Test

`RestoreStepsIT.aRecoveryJudgesEachHostByItsNewestCredential`.

## Cost, and what is left

A pool's machines that are gone for good get directories too.
