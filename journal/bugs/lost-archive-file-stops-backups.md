# One lost or hung file of the archive stops every backup

## Who found it

Independent testers, both models. One found the lost file on 0.3.0, and the other the hung directory on the fixes.

## How it showed

While one archived file had no sound copy, every backup failed, and a page of a search that reached it was lost whole.
While one directory was hung, no backup ended, and a directory that replaced it never got its copies.

## Cause

The backup's check threw at the first such file, and read with no time limit. All rounds of archiving shared one thread.

## Fix

The backup is written, marks the file in `ARCHIVE`, and exits with 4, as does its restore. The check moves on from a
copy that gives no record for 2 s. Each list of directories has its own thread (`ArchiveRounds`), and a round that was
left behind drops nothing.

A page of a search ends before the unreadable part. The next one fails, since an answer without those receipts would be
wrong, and names them so that the caller can go on after them.

## Test

`aLostFileDoesNotKeepTheRestFromBeingBackedUp` and `aSearchGivesWhatComesBeforeALostFileAndSaysWhereToGoOn` in
`ArchiveTest` failed before the fix. `aReadMovesOnFromADirectoryThatHasStoppedAnswering` has the hung directory, and was
not run without the fix. `ArchiveIT` checks the exit status.
