# A rebalance refused the queued tasks of a partition that did not move

## Who found it
A tester, a model, who tried the fix for [lost partitions](new-protocol-confirms-lost-partitions.md), which caused it.

## How it showed
Six listeners bounded their tasks with a semaphore, which each task released in its `finally`. A member joined their groups
for another topic. Five of the six stopped for good with no permits, in two runs of two, and none did before that fix. No job
was lost.

## Cause
Kafka's eager protocol revokes every partition at every rebalance. `HeldOffsets.Rebalances` gave up a partition's tasks in
that callback, and a refused task never runs its `finally`. Before, tasks were kept if the partition came back within one poll.

## Fix
The queued tasks wait from the revoke until the assignment. They go on if their partition comes back to the same member
in the very next generation, and are given up otherwise, since another member may have had it in between. Giving them up
only after the poll was not built: a partition that really moves has its next owner before the poll returns.

A running task's commit does not wait for the rebalance. It holds locks, which could keep another member's listener from
joining, and so stall the very rebalance that it waits for.

## Cost
The consumer starts again at its committed offset, so the jobs of the waiting tasks run twice, in order.

## Test
`JobsIT.butNotOneWhosePartitionStaysThroughARebalance` was an expected failure, and now also counts a queued task's runs.
`RedeliveriesTest` has both outcomes of the wait.
