# A lead of P's: a new group that starts at the end could lose its first jobs

## Who found it

The developer who fixed the bugs beside it, a model, from a lead of a tester's.

## How it showed

A plain consumer with `auto.offset.reset=latest` had committed nothing while it was paused, so the next owner of its
partition would start at a later end.

## Cause

Offsets were committed only after a job had run.

## Fix

A partition's first position is committed when it is assigned.

## Test

`GuardedQueueIT.aGroupThatStartsAtTheEndKeepsItsPlaceBeforeAnyJobHasRun`. It failed without the fix, and passes now.
