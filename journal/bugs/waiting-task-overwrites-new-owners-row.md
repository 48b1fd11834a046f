# Queued tasks overwrote the rows of their partition's new owner

## Who found it

An independent tester, a model, who ran two instances of a real service.

## How it showed

A listener gave its jobs to one ordered executor. The lease ran out with jobs in the queue, and a second instance took a
partition. When the lease came back, the old owner ran 22 old jobs after the new owner's newest, and the row kept an old
value for good.

## Cause

A task waited for a lease and then ran. Nothing told it that its partition had moved.

## Fix

A task is refused at its start if its job is to be delivered again: the partition has moved, the consumer
has stopped, or the attempt that gave the task was refused. That is safe because the job's offset was held for that task.
A task that is already running at a rebalance runs on, as under any Kafka consumer. In an outage it has been aborted.

## Test

`JobsIT.aQueuedTaskIsLeftToItsPartitionsNextOwner`, for a job and for a deletion marker.

## Cost

Every rebalance that takes a partition away, if only for a moment, refuses its queued tasks. Their code never starts, as
after a revoke.
