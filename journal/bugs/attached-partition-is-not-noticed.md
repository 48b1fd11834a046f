# Fixed: a store stayed erased after a partition with revoked rows was attached

## Who found it
A model that ran [a breach day](../breach-day-check.md) from the manual. It was first only written down as a limit.

## How it showed
The next sweep purged the rows, but the report kept the earlier date of erasure, from before they came back.

## Cause
The database's mark left partitions out, since they come and go. [A new table with rows](slow-restore-of-a-table-is-not-noticed.md) counted, and a new partition did not.

## Fix
A partition or a child that has rows counts as a restore if it was attached since the mark. Its own number may be old, and another may be dropped with it, so neither numbers nor counts
would do. The mark has the oldest transaction that was still open, and a digest of what that and later ones had attached, by the `xmin` of `pg_inherits`.

## Cost
A new partition resets the store if it has rows before any statement has seen it, so make partitions ahead of time. Transaction numbers wrap, so an old partition can seldom pass for a new one. Both only give old cases a later date.

## Test
`DatabaseErasureIT.soIsAPartitionThatArrivesWithRows`, which failed before.
