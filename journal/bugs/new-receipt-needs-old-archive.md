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

A new case's bundle still failed, since a bundle must be whole, and only the lost file's index could say that it had no
revoke of that case. So a node now keeps the 32-bit terms of each archived era's cases (`Remnant`), and a search skips an
era that lacks its term. There is one record for each of 256 buckets, and a record that is missing sends the search to
the archive. With one record for each case, a damaged table would have made a bundle short. Patients are not kept so:
their terms are most of the index, which is what the archive is there to take.

## Test

`ArchiveTest.aNewReceiptNeedsNoEarlierEra`. It was not run without the fix.
`aBundleNeedsOnlyTheFilesThatHaveItsCase` failed before its fix. The tester's script now exits with 0.

## Cost

One leaf for each era. The era in which a cluster is upgraded has none. Each node keeps about 5 bytes for each
case of an archived era.
