# A consumer that resets to the latest skips a remade topic's first jobs

## Who found it

A model tester of [an earlier fix](remade-topic-rebalance-skips-jobs.md), on the running system.

## How it showed

An idle consumer had `auto.offset.reset=latest`, which is Kafka's default. Its topic was deleted, made again and given
60 jobs. In 17 of 29 cases it ran none of them, and logged nothing. With `earliest` it ran all in 9 of 9.

## Cause

The consumer rebalances while the topic is missing, and forgets its id. The deletion has taken the group's offset, so
the partition counts as new, and starts at its end.

## Fix

None was tried, since it was found too late to be tested. A consumer could keep a partition's last id, and start at 0 if
it gets that partition back with no offset and another id. That would not serve another member of the group.

## Test

`GuardedQueueIT.norDoesOneThatRebalancesWhileItsTopicIsMissingAndResetsToTheLatest` is the expected failure.

## Cost

None.

## Ended by a rule

[An offset counts only in the topic that it came from](../offsets-and-topics.md). `latest` is refused, so the expected failure now runs with the default, and `aGroupThatWouldStartAtTheEndIsRefused` has the refusal.
