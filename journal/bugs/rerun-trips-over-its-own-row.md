# A job that ran again took its own row for a second source

## Who found it

An independent tester, a model, who ran a real service on the fixes for 0.4.0.

## How it showed

A listener read a row, saved one and sent a record. After an outage between the save and the send, every further run
failed with `cannot tell which grants`, and the job was discarded.

## Cause

The second run read the row of the first, whose tickets were the source's and the job's.

## Fix

Sources that differ only in the job's own tickets count as one.

## Test

`JobsIT.aJobThatRunsAgainTakesItsOwnRowForNoSecondSource`. It was written with the fix, and the tester's script showed
the bug before it. That script now exits with 0.
