# After a rollback by `restore`, the next upgrade refuses the node's own log

## Who found it

An independent tester, a model, on the running programs.

## How it showed

This release had once run `restore` in the cluster's directory, and 0.3.0 then restored there. At the next upgrade, each
node said that its log was from before the restore.

## Cause

The file `keys/from-restore` was empty, and 0.3.0 leaves it beside the keys that it replaces.

## Fix

The file names its authority, and counts for no other. One that is empty or damaged still counts.

## Test

`FilesTest.theMarkOfARestoresKeysCountsForThoseKeysAlone`, which failed before the fix.
