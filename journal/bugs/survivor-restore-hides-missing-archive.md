# A missing archived file went unnamed

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

`restore` of a survivor, and `recover start` of any source, exited with 0 although an archived file was missing.

## Cause

Only `restore` looked, and it read the list from a file that only a backup has.

## Fix

A survivor's list comes from its history, and both commands share the check.

## Test

The acceptance test `ArchiveIT`. It was not run without the fix. The tester's script holds.

## Cost, and what is left

`recover start` can now exit with 4 for this cause.
