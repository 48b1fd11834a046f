# A job was lost if its task was refused after its partition had left

## Who found it

A fixer, a model, who listed it as a known issue.

## How it showed

A listener left its job to an executor and was stopped. The task was then refused for another grant's revoke. The job's
offset was committed, and its row was never stored.

## Cause

The container committed the offset when the listener returned, and only a partition's owner can take an offset back.

## Fix

The offset is never committed in the first place. The guard tells a listener's work of each task that it hands off, and
`HeldOffsets` keeps every commit before the first job that has an open or a refused task. See [the
design](../held-offsets.md).

## Test

`JobsIT.aJobWhoseTaskIsRefusedAfterItsPartitionHasLeftIsNotCommitted`, which was an expected failure, and
`anOffsetWaitsForEachKindOfTaskAndNoLonger`. Both failed before the fix under both versions of Boot. `AccountsIT` now
also runs listeners that wait for no task, through revokes, outages, rebalances and kills.

## Cost

A job whose task is open at a rebalance or a stop runs again, with those behind it. The consumer polls every 100 ms
while it holds an offset. A task that will never run holds it until the next garbage collection.
