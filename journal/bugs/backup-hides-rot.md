# L3, O1: a backup seals rot, and its restore loses receipts everywhere

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

`backup` and `restore` exited with 0 after one bit had rotted in the history. Every restored node failed the same
receipts, and all three stopped at the next merge. A node that met the block in a read answered 500 and carried on.

## Cause

The backup hashed linked files that nobody had read, and a failed read was only reported to its caller.

## Fix

A backup reads every block before it is sealed, and fails on damage. That, or any failed read, starts the repair. A
restore reads the blocks too. It salvages a damaged history, names the lost receipts and exits with 4, and it refuses a
damaged ledger before it replaces any key. [Damaged disks](../damaged-disks.md) has the design.

## Test

`DamagedDiskIT`, three tests. `aBackupOfRotIsRefusedAndTheNextOneIsWhole` fails on the jars of 0.3.0. The script
`backup-hides-rot` now exits with 0, and so does `backup-keeps-rot-and-restores-it`. A backup by 0.3.0 with one changed
bit, sealed again, restored with status 4 and named 512 of its 10,000 receipts.

## Cost

A backup reads its tables once more, and writes one log entry.
