# One writer's revoke emptied a shared zip file system

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
If any writer was revoked before the file system was closed, it was closed with nobody's new entries.

## Cause
The guard kept one set of tickets for the whole file system.

## The first fix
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

## The refusal that replaced it
That tracking hooked the constructors of four private classes, and had [a loss of its own](zip-put-back-overwrites-entry.md).
`ZipTickets` now keeps one set of tickets, and `ZipHooks` refuses any change under another before it takes a byte. The
set may grow while only one request has written. A revoke then drops only changes that needed that ticket, and those
made in an exempt scope. `ZipEntries` is gone. `ZipSnapshot` stays, since an outage during `close` would lose valid work.

The first version also refused another job's `close` of a buffer that still held a request's bytes, which would have
lost them. A flush now passes. A gate that only observes reports the second set, and then saves the file as if unguarded.

## Test
`DeferredOutputIT.zipFileSystemRefusesASecondSetOfTicketsAndSoLosesNothingToItsRevoke` tries thirteen kinds of change,
and failed without the refusal. The tests of a slow `close` check that the file stays as it was, or is saved whole later.

## Cost
Several patients' jobs must share a `ZipOutputStream` instead. Temporary files stay on the disk until the `close` ends.
