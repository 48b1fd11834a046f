# Under the new protocol of groups, a paused listener ran the jobs of partitions that it had lost

## Who found it

An independent tester, a model, who tried to break [the fix for paused listeners](cut-off-listener-overwrites-newer-rows.md).

## How it showed

With `group.protocol=consumer`, a host lost its lease and its broker for about 20 s. On its return it logged the loss of
its partitions, ran the rest of its old poll, and left old values in 5 of 10 groups.

## Cause

A pause learnt of a loss by looking at the assignment after each poll. Under that protocol another thread changes the
assignment later, and joins again at once, so the commit that confirms the consumer succeeded too.

## Fix

Losses now come from the rebalance callbacks, which run before either. They also end the partition's queued tasks.

## Test

`OffsetsIT.andOneWhoseAssignmentNeverShowedTheLoss` failed without the fix, under both versions of Boot. It forces the order
with a poll that both loses a partition and gets it back, under the classic protocol.
