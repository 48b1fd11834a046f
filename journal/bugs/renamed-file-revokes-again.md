# A finished file that was renamed ended newer consents

## Who found it
A developer, a model, as the cost of [another fix](new-file-passes-for-old-one.md).

## How it showed
A file was revoked, a patient in it consented anew, and the file was renamed and run again. The new grant was ended, with status 0.

## Cause
A file was known by its name, its rows and its case.

## Fix
The log also notes the name with which each file first ran, under the file's inode and time of last change. A rename keeps both, and a copy or a write
does not. The renamed file uses its first name's records, so a row that is live again is named with status 4. No two clocks are compared.

## What it left open
A copy under another name, which is [now refused](copied-file-revokes-again.md). A copy and a new list of the same patients have the same
bytes, a new name, a new inode and a new time, and one must revoke while the other must not.

Leaving that choice to the operator was tried: at first a file was known by its rows alone, and a row that was live again got status 4. A new list then
revoked nothing. That is the common case for a script that writes one file for each withdrawal, whose rows repeat whenever a patient withdraws a second
time. Refusing such a file under a status of its own would leave the same access live, so it was not built.

## Test
In `BulkResultsIT`, `aFileThatIsRenamedAndRepeatedEndsNoLaterConsent` and `aRenamedFileIsKnownByItsNewNameTooAndAnewOnceItIsWritten` were seen to fail
without the fix.

## Cost
Two more records for each file, for good, and up to six small requests before its first batch.
