# P4: a paused listener ran the jobs of a partition that it had lost

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

Another instance joined during an outage. The old owner then ran 100 jobs after the new one, overwrote newer rows, and
moved the offset back.

## Cause

The pause polls, so a rebalance can complete in the middle of a poll's records, which the container goes on with.

## Fix

The pause reports the partitions that were lost. The rest of the poll is then given up through the wrapper around the
error handler, which rewinds the kept partitions and commits nothing. See
[jobs-and-refusals.md](../jobs-and-refusals.md).

## Test

`JobsIT.aPausedListenerGivesUpThePartitionThatItLost`. It failed on 0.3.0 under both versions of Boot, and passes now.
The tester's script, rerun, exits with 0.

## Cost

A container whose error handler was set after the starter guarded it cannot rewind, so it stops in that case, with no
job lost.
