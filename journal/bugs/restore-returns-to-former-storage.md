# A restore went back to the former backup storage

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

After a restore of the first backup on a new storage, the nodes used the former storage again, and dropped history into
it.

## Cause

The backup was taken before the setting changed.

## Fix

A change of storage now copies the history, changes the setting, and then takes the backup.

## Test

The acceptance test `ArchiveIT` checks the directories that the backup names. It was not run without the fix. The
tester's script was not run to its end after the fix.

## Cost, and what is left

If the backup then fails, the storage has changed all the same. A restore of an older backup still goes back to the
storage of its time, and `fenceline archive` does not show which that is.
