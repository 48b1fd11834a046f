# A batch's queued task overtakes a held job of its key

## Who found it

A fixer, a model, by reading the code. No tester has shown it on the running system.

## How it showed

A batch had jobs of two partitions. One of them went back to a held job, and the batch's queued task still ran.

## Cause

The [earlier fix](queued-task-overtakes-held-job.md) refused a task only if all its partitions had gone back. Refusing
it as it started would take the others back then, when later batches already held the first partition's repeats, and so
on without end.

## Fix

The spread happens at the moment of the first refusal, under one lock. Each open batch behind a refused job takes all
its partitions back, and so does each batch behind those. A poll that was under way does the same as its call begins.
The next poll then starts afresh in all of them, so nothing is left to start a second round.

## Test

`RedeliveriesTest.aQueuedBatchBehindARefusedJobGoesBackInAllItsPartitions` and
`soDoesOneThatWasBeingFetchedAndItsRepeatRuns`. No test shows it against a broker.

## Cost and what is left

A refusal repeats more jobs of other partitions. It looks over all open tasks if any call has had several partitions.
Neither was measured.
