# A survivor's history was ahead of its rows

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

The majority was lost while the survivor took a snapshot. The recovered nodes died with "a seal covers [..), which is
not open", or signed new receipts with the lost cluster's id.

## Cause

A snapshot copies the rows and then the history. A node's own replay evens that out, but a recovery replayed only the
entries that it knew to be committed. The history then skipped the new log's first events by their numbers. [Backups had
the same fault](../restore.md) once.

## Fix

The survivor has applied whatever its history holds, so those entries are committed, and they are replayed. The
history's store may also have records beyond its head, so a snapshot now notes the last event that had been sent to it,
in the file `last-event`. A survivor that lacks the entries up to the head is refused.

## Test

`BackupTest.aSurvivorsRowsCatchUpWithAHistoryThatItsSnapshotSavedLater`.

## Cost, and what is left

A snapshot of 0.6.0 has no such file, so a stray record beyond its head is not evened out. Earlier releases ignore the
file.
