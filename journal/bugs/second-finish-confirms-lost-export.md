# A repeated `finish` confirmed an export that the disk had lost

## Who found it

A model tester, on the running programs of 0.5.0 (SC1).

## How it showed

A thin volume was full during the sync. The repeat got 200, and 11,660 of 20,000 records were not on the disk.

## Cause

Linux reports a failed writeback to one sync, and then takes the pages for clean.

## Fix

`Syncs` remembers a file's failed sync, and fails all later ones. A sync that succeeds also waits for those that overlap
it, since the error goes to only one. `GuardedFile.force` had the same fault, and uses it too.

## Test

`PendingFileTest.noSyncConfirmsAFileOnceOneHasFailed` preloads an `fsync` that fails once for each descriptor.

## Cost

Overlapping calls of `force` on one file wait for each other. Not timed.
