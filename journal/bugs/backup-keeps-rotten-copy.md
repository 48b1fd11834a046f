# A change of backup storage kept a rotten copy

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

An era rotted on a storage that was not in use. A backup to it exited with 0, and the era's receipts failed, although
the other storage had a sound copy.

## Cause

A file that existed counted as copied.

## Fix

A change of storage reads each copy there, and moves a damaged one aside before it copies.

## Test

The acceptance test `ArchiveIT`. It was not run without the fix. The tester's script holds.

## Cost, and what is left

Each change of storage reads all that the new one holds of the archive. That time was not measured.
