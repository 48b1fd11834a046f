# P12: a full guard discarded valid jobs

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

Four batches of 5,000 patients did not fit in the guard together. Ten quick retries later, 5,000 jobs were discarded and
committed.

## Cause

The guard's exception went to the error handler as the job's failure.

## Fix

A full guard is a refusal that can be retried. A batch is halved, and a single job waits. A batch of over 4,096 tickets
is split before it starts, as is one that can never fit.

## Test

`JobsIT.aBatchThatCanNeverFitInTheGuardIsSplit`. It failed on 0.3.0 under both versions of Boot, and passes now. The
tester's script, rerun under Boot 4, exits with 0.

## Cost

A listener may get one poll in several calls.
