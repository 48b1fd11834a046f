# A remade topic takes the old one's offset at an orderly stop

## Who found it

The same model tester, with Spring's listeners.

## How it showed

After an orderly restart, 38 of the new topic's 60 jobs ran. That happened in 10 of 11 cases with a job that was left to
an executor, and in 5 of 5 with `topicPartitions`.

## Cause

The task outlasts a rebalance during which the topic is missing, and its offset is then committed for the new topic. For
assigned partitions, Kafka never calls the listener in which stale offsets are reset.

## Fix

None was tried, since it was found too late to be tested. A topic that is missing at a revoke could count as made again,
and a close could reset the offsets of assigned partitions. The topic's id in each commit would end the whole kind.

## Test

The known issues listed it under [`remade-topic-rebalance-skips-jobs`](remade-topic-rebalance-skips-jobs.md), whose expected
failure has the stale commit. Neither of these two ways to it has a test.

## Cost

None.

## Ended by a rule

[An offset counts only in the topic that it came from](../offsets-and-topics.md). The late commit now carries the old topic's name, whichever way it comes. `OffsetsIT.aTopicThatIsMadeAgainBeforeAnOrderlyStopLosesNoJob` has the way with `topicPartitions`. The way with an executor has no test of its own.
