# A backup ignored the node's own copy of old history

## Who found it

A model tester.

## How it showed

With no archive, the backup storage was lost. Each node still served old receipts from its own copy, but a backup left
them out and said that no sound copy existed.

## Cause

Readers looked in the node's own copies, and backups only in the archive's directories.

## Fix

A backup copies from every place that readers use. `backup --to` first fills the storage from the node's own copies.

## Test

`ArchiveTest.aBackupTakesTheNodesOwnCopiesIfTheStorageHasNone` failed without the fix.

## Cost

Not timed.
