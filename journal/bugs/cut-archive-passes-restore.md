# O8, OA6: bad archive files go unnoticed or unrepaired

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

Files that were cut short passed a restore and each round. One directory that could not be written stopped the repair of
the others.

## Cause

Both checks asked only whether a file was there, and the first failure ended a repair.

## Fix

Both open the file, and a failed read has its era read in full in the next round. Each directory is repaired by itself.

## Test

Two tests in `ArchiveTest`, for the rounds. None covers the restore's check. They were not run without the fix. The
script `cut-archive-passes-restore` now exits with 0.

## Cost

Each round opens every archived file.
