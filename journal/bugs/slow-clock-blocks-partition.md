# KA7: a slow clock blocked a partition at a dead letter

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

With the service's clock 2 s behind, the broker refused a letter without data for ever.

## Cause

Such letters went through the plain producer, which stamps them by the host's clock.

## Fix

They go through the guarded producer, as markers do.

## Test

`ThreeBrokersIT.aLetterWithoutDataIsStampedByItsLeadersClockToo`, with `DeadLettersIT` for the starter's part. It uses
the new method, so it could not be run without the fix. The tester's script was not rerun.
