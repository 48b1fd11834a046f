# A running consumer skipped the first jobs of a topic that was made again

## Who found it

A model that wrote the test which [an earlier fix](mirrored-offsets-drop-live-jobs.md) lacked.

## How it showed

A consumer had run three jobs. Its topic was deleted, made again and given eight jobs before its next poll. It did not run
all eight. With only two new jobs, it ran both.

## Cause

With no rebalance, Kafka's client keeps its position under the topic's name. It resets it only if that is past the end.

## Fix

Whenever the client has got new metadata, the consumer asks for its topics' ids before it gives out a record. If one has
changed, it forgets all that it knew of those partitions, and reads them from offset 0. Kafka tells a deserializer of each
update of the metadata, so an ordinary poll asks nothing.

## Test

`GuardedQueueIT.aTopicThatIsMadeAgainUnderARunningConsumerLosesNoJob`, also with a kept job and a set-aside record. The
three cases with eight jobs failed without the fix.

## Cost and what is left

Each update of the metadata, which by default comes every five minutes, costs a request and perhaps an admin client. That
was not timed. A poll waits up to 0.5 s for the answer. If that is late, or Kafka has reset the position first, some jobs
run twice, and the first runs may be out of order.

An offset is committed under the topic's name, which [caused a further loss](remade-topic-rebalance-skips-jobs.md).
