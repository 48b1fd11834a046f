# O9: a new receipt needs an old archive file

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

With one old file gone, no new receipt could be exported.

## Cause

Its proof needs the registry's leaf, which stayed in the era in which the registry last changed.

## Fix

Each new era begins with a leaf for the registry. Backups and searches are in
[lost-archive-file-stops-backups](lost-archive-file-stops-backups.md).

## Test

`ArchiveTest.aNewReceiptNeedsNoEarlierEra`. It was not run without the fix. The tester's script now exits with 0.

## Cost

One leaf for each era. The era in which a cluster is upgraded has none.
