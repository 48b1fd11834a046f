# A change of partitions lost the owner's choice about purging

## Who found it
An independent tester, a model.

## How it showed
A partition that was detached from a table which is purged only on request was purged by default. A table that became a
partition could never be purged by default again.

## Cause
The mark was set on, and taken from, the root alone.

## Fix
Each partition and child has the mark, and `protect` gives it to new ones.

## Test
`PurgeIT.theOwnersChoiceFollowsEachPartition`, which failed before.
