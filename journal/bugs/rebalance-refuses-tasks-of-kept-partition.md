# A rebalance refuses the queued tasks of a partition that does not move

## Who found it
A tester, a model, who tried the fix for [lost partitions](new-protocol-confirms-lost-partitions.md), which caused it.

## How it showed
Six listeners bounded their tasks with a semaphore, which each task released in its `finally`. A member joined their groups
for another topic. Five of the six stopped for good with no permits, in two runs of two, and none did before that fix. No job
was lost.

## Cause
Kafka's eager protocol revokes every partition at every rebalance. `HeldOffsets.Rebalances` gives up a partition's tasks in
that callback, and a refused task never runs its `finally`. Before, tasks were kept if the partition came back within one poll.

## Why it is open
No fix was built. Giving the tasks up only after the poll would undo that part of the fix: a partition that really moves has
its next owner before the poll returns, and the old tasks could overwrite newer rows meanwhile. That is worse than a stop
which loses nothing. The right fix holds the tasks from the revoke until the assignment, and there was no time to test it.

## Test
`JobsIT.butNotOneWhosePartitionStaysThroughARebalance` is an expected failure.
