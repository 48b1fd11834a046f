# P26: an outage lost the jobs of an asynchronous listener

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A `void` listener was `@Async`. The tasks that were running when the lease ended were aborted, with their offsets
committed: 8 of 64.

## Cause

Only an asynchronous return type was refused.

## Fix

Such a listener is refused at start-up. A task that a listener starts has
[a fix of its own](refused-task-loses-its-job.md).

## Test

`WiringIT`, in its case `detached-listener`, and `JobsIT.aJobsTaskThatLosesTheLeaseRunsAgain`. Both failed on 0.3.0, and
pass now under both versions of Boot. The tester's script, rerun, exits with 0.

## Cost

A new refusal.
