# A half-detached partition was stated erased

## Who found it

A tester, a model, on the programs of 0.6.0.

## How it showed

`DETACH PARTITION ... CONCURRENTLY` met its timeout. The partition's revoked rows were then never purged, counted or
named, and each case was stated `erased`.

## Cause

The sweep left out every table that has a protected parent, but a parent's scan skips a partition with
`inhdetachpending`.

## Fix

Such a partition is a table of its own to the sweep. No role purges it by default, so the statement names it as not
purged until its owner finalizes the detach.

## Test

`MovingRowsIT.aPartitionThatIsLeftHalfDetachedIsNamed`, which fails on 0.6.0's jars.

## Cost

None.

## What is left

Its rows stay until the detach is finalized. They cannot be read meanwhile.
