# L6, L7, O5, O11, LB1: a restored backup is outside the log

## Who found it

An independent tester, a model, on the running programs of 0.3.0. Another found a fault in the first fix.

## How it showed

A node with no data crashed at every start until the leader had taken two snapshots. One changed bit in the kept copy of
the backup stopped a node for good.

## Cause

The backup was loaded beside Raft at every start, and an empty node was sent the entries from 1 without it.

## Fix

At its first start a node makes the backup the snapshot of entry 1, and deletes the copy. Compacting after the founding
would have left a window, and a node that had been sent entry 1 would never be sent a snapshot. The first version fixed
the members at that start, so until there has been an election they now follow `node.json`.

## Test

`RestoredClusterIT`. `aNodeWithNoDataIsTakenAtOnceAndTheCopyOfTheBackupGoes` fails on the jars of 0.3.0. The script
`new-disk-crashes-after-restore` now exits with 0, as do those of L7, O5 and O11.
