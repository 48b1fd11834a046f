# S5: a batch's index named the wrong job

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

With a revoked job in the batch, a job that had succeeded was dead-lettered. `nack` had the same mistake.

## Cause

The listener's list lacks the revoked jobs, and the container's does not.

## Fix

Each index, in an exception, a `nack` or a partial acknowledgement, is turned into the container's.

## Test

`JobsIT.anIndexNamesTheJobThatTheListenerMeant` and `aNackNamesTheJobThatTheListenerMeant`. Both failed on 0.3.0, and
pass now under both versions of Boot. The tester's script, rerun, exits with 0.
