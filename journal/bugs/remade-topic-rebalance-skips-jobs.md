# A rebalance hid that a topic had been made again

## Who found it

A model tester of [an earlier fix](remade-topic-skips-jobs.md), on the running system.

## How it showed

A topic was made again with one more partition while its consumer was inside a job. The consumer went on, and ran 19 of the 40
new jobs. Nothing was logged.

## Cause

The broker stored the job's commit for the new topic of that name. The new partition then set off a rebalance, in which the
consumer forgot the old topic's id, and trusted the offset that it had just committed.

## Fix

When partitions are revoked, as they also are at a close, the consumer asks for their topics' ids after its last commit. It
commits offset 0 where an id has changed, and where it has started again but has yet to commit. Remembering the id across the
rebalance would have served only if the partition came back to the same consumer.

## Test

`GuardedQueueIT.norDoesOneThatIsMadeAgainDuringAJob`.

## Cost and what is left

Each revoke of partitions costs a request, and waits about 2 s if the brokers do not answer. That was not timed.

The old offset stays if the consumer dies or loses its place in the group just after that commit, or if the brokers do not
answer at the revoke. `norDoesOneWhoseConsumerDiesJustAfterItsCommit` is the expected failure. Closing it would take the
topic's id in every commit's metadata, which is an application's own to use. That was not tried.

## Ended by a rule

[An offset counts only in the topic that it came from](../offsets-and-topics.md). `norDoesOneWhoseConsumerDiesJustAfterItsCommit`, the expected failure, now passes, and the reset at a revoke is deleted.
