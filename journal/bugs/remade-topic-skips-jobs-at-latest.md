# Open: a consumer that resets to the latest skips a remade topic's first jobs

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

## What the release has

The code and tests that this page gained after a734c9eb [were taken out](../fixing-0.5.0.md#the-mends-that-were-taken-out).
They are in 37e5870b.
