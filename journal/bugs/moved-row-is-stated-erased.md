# A row that moved between tables was stated erased

## Who found it

A tester, a model, on the programs of 0.6.0.

## How it showed

An owner's job moved rows from one protected table to another, and committed between the purger's scans of the two. The
store was stated `erased` while it had a revoked row.

## Cause

Each table was counted in a snapshot of its own.

## Fix

[One snapshot of a database](../one-snapshot.md) has the design and the options.

## Test

`MovingRowsIT.aRowThatTheOwnerKeepsMovingIsDeletedOrCounted` moves a revoked row at random, by `DELETE ... RETURNING`,
by `TRUNCATE` and with a detach, and compares each statement with a superuser's count. On 0.6.0's jars it failed in its
first round.

## Cost

Once any table has a revoked row, all are read three times, where the others were read once. `TRUNCATE` and `ALTER` wait
longer for a sweep. Neither was timed.
