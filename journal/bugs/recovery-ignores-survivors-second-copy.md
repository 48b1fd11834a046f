# A recovery said that its survivor had no copy of old history

## Who found it

A model tester, once, in the fix that gave nodes that copy.

## How it showed

With the backup storage lost, `recover start` named a missing era and said that the backup did not hold it. The survivor
did, so an operator could have discarded the last copy.

## Cause

The search knew only a backup's and a storage's directories.

## Fix

It also looks in the survivor's, and names the place that has most of the files. The operator copies them, as from a
backup.

## Test

`ArchiveOptionTest`.

## Cost

None.
