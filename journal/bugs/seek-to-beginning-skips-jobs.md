# A seek to the beginning gives no finished job

## Who found it

A model that tested the running system.

## How it showed

A service that rebuilds its view at each start got none of 30 keys, because the topic's first job was held.

## Cause

A seek to the present position counted as none, so the earlier owner's summary went on hiding the finished jobs.

## Fix

Any seek before the owner's first job now counts. The starter used to make such seeks itself after a rebalance, and now
seeks only backwards.

## Test

`BacklogTest.aNewOwnerThatSeeksToItsFirstKeptJobIsGivenAllBehindIt`.

## Cost and what is left

None is known.
