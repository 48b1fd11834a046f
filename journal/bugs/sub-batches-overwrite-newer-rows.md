# A paused listener with sub-batches overwrote newer rows

## Who found it

An independent tester, a model, who ran a real service on the fixes for 0.4.0.

## How it showed

With `subBatchPerPartition`, a listener that had lost a partition in a pause ran 40 of its jobs after the new owner.

## Cause

The rewind of P4's fix sees only the current sub-batch, and the container goes on with the poll's others.

## Fix

The setting, which the manual does not promise, is refused at start-up.

## Test

`WiringIT`, in its case `sub-batches`. It was written with the fix, and the tester's script showed the bug before it.

## Cost

A new refusal.
