# A transaction commits under a key that has been destroyed

## Who found it

A model that tested the running system.

## How it showed

A transaction saved each of three letters inside a `Work.begin` of its own, and stayed open through `retire`, the census
and `destroy`. It then committed, and no letter could be opened.

## Cause

A key's grant was a prerequisite of the permits that were open at the save. They ended before the commit, and the
connection had kept only their tickets.

## Fix

The transaction now keeps the prerequisites of whatever joins it, and its commit needs them. A statement's batch does
the same from `addBatch` on, since that is the other place where a write outlives its effect.

## Test

`KeyRotationIT.aTransactionThatSavedUnderTheOldKeyDoesNotCommit`. On the starter of 0.5.0, that class already fails in
its shared set-up, so this method was not seen to fail by itself. The tester's script fails without the fix and holds
with it. No test covers the batch.

## Cost and what is left

Each statement looks up its thread's prerequisites. That was not measured. A transaction that spans a `retire` is
refused, and must be repeated.
