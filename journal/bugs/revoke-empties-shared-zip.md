# One writer's revoke emptied a shared zip file system

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
If any writer was revoked before the file system was closed, it was closed with nobody's new entries.

## Cause
The guard kept one set of tickets for the whole file system.

## Fix
`ZipEntries` keeps tickets for each entry, and follows copies, moves and appends. `close` takes out the entries with a
revoked ticket, puts back what the file on the disk had in their place, and saves the rest under their tickets. It still
throws, since an entry that two patients shared is gone. So is a new one that had taken the name of a stored entry that
a revoked job moved.

A stream or a byte channel that does not append starts afresh. A file channel always inherits the old entry's tickets.
Keeping every version would have saved the valid part of a shared entry, at a cost in memory that grows with the square
of the appends. A `close` that an abort stops half way still saves nothing, and throws, which remains a known issue: the
JDK's `sync` changes its entries and deletes their temporary files as it goes, so it cannot be run again.

## Test
`DeferredOutputIT.revokeLeavesOtherPatientsEntriesInAZipFileSystem` was an expected failure.
`revokedBytesAreFollowedThroughAZipsCopiesMovesAndAppends` and `zipKeepsTheStoredEntriesThatARevokedJobChangedOrMoved`
check both sides, and `entryThatReplacesARevokedOneWholeIsSaved` a replacement.
`OpenBugsIT.revokeDuringASlowCloseLeavesOtherPatientsEntriesInAZipFileSystem` is an expected failure.
