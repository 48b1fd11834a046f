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
throws, since an entry that two patients shared is gone.

A stream or a byte channel that does not append starts afresh. A file channel always inherits the old entry's tickets.
Keeping every version would have saved the valid part of a shared entry, at a cost in memory that grows with the square
of the appends.

A `close` that an abort stopped half way at first saved nothing, since the JDK's `sync` changes its entries and deletes
their temporary files as it goes. `ZipSnapshot` now copies the entries' fields first, and writes the temporary files in
the JDK's place so that they stay. After a refusal it puts all back and deletes the half-written file, and `ZipClose`
goes round again. If it cannot, for want of a lease or because its caller's effect is aborted, the file system is open
again. A second thread's `close` goes through the same loop, so that it cannot slip in between two rounds.
If it finishes the work, the first still reports what was left out.

## Test
`DeferredOutputIT.revokeLeavesOtherPatientsEntriesInAZipFileSystem` and
`revokeDuringASlowCloseLeavesOtherPatientsEntriesInAZipFileSystem` were expected failures.
`zipWhoseCloseWasStoppedWithItsOwnEffectCanBeClosedAgain` failed without the fix too.
`revokedBytesAreFollowedThroughAZipsCopiesMovesAndAppends` and `zipKeepsTheStoredEntriesThatARevokedJobChangedOrMoved`
check both sides, and `entryThatReplacesARevokedOneWholeIsSaved` a replacement.

## Cost
The entries' temporary files stay on the disk until the `close` ends, and each revoke during one starts it again.
