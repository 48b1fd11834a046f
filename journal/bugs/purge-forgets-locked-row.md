# A purger went to sleep with revoked rows left

## Who found it

A model tester, on the running programs of 0.5.0 (PG2).

## How it showed

A row that was locked during the sweeps after its revoke stayed until the next revoke. So did a row that a restore
brought back.

## Cause

The purger swept only at its start and for a few seconds after a revoke, and had a special case for each reason that it
knew for sweeping again.

## Fix

It now sweeps for ever, with pauses that double from 1 s to 8 s while nothing is revoked. That deleted the settling time
and the wait for commits that stand still.

## Test

`PurgeIT.aRowThatWasLockedOrIsRestoredGoesWithNoFurtherRevoke`, which timed out on 0.5.0's jars.

## Cost

An idle fleet now scans its tables, still for at most a tenth of the time. A fleet with a revoke every second did so
already.
