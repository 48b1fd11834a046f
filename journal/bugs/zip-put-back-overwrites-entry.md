# A stored zip entry that is put back displaces a valid one

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
Ann's job moved a stored entry, Bob's wrote a new one under its name, and Ann was revoked. Bob's entry was lost, and the
count in the exception left it out.

## Cause
The fix of revoke-empties-shared-zip undoes a revoked job's move.

## Why it is open
Both entries want one name, and the name that Ann's job chose may not be saved. The stored one stays, since Bob's job
can be repeated, and his entry is now counted. Saving one under a made-up name was not tried. It is part of the known
issue revoke-empties-shared-zip.

## Test
`DeferredOutputIT.newEntryThatMustGiveWayToAStoredOneIsCounted` checks the count and the stored entry.
