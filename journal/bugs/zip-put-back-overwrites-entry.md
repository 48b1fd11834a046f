# A stored zip entry that is put back displaces a valid one

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
Ann's job moved a stored entry, Bob's wrote a new one under its name, and Ann was revoked. Bob's entry was lost, and the
count in the exception left it out.

## Cause
The fix of revoke-empties-shared-zip undoes a revoked job's move.

## Fix
Both entries want one name, and the name that Ann's job chose may not be saved. Bob's keeps the name, as it would have
if her job had never run. The stored one is saved with `.displaced` added, and the exception says so. A first fix only
counted Bob's entry as lost.

That code is gone, since [a zip file system now refuses Bob's write](revoke-empties-shared-zip.md).

## Test
`DeferredOutputIT.zipKeepsTheStoredEntriesThatARevokedJobChangedOrMoved`, and the test of that refusal.
