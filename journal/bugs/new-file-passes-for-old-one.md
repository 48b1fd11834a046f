# A new file with an earlier file's rows revoked nothing

## Who found it
A developer, a model, when a tester's script no longer ran.

## How it showed
A file was revoked. A second file, of another name, listed the same patients, and the command sent no revoke. A grant that had been made between the two
stayed live, and was named with status 4. Release 0.3.0 revoked it.

## Cause
The [fix for repeated files](finished-file-revokes-again.md) knew a file by its rows and its case alone.

## Fix
The file's name, without its directory, is part of its batches' keys and records.

## Test
`BulkResultsIT.aFileOfAnotherNameIsANewRevokeAndACopyElsewhereIsNot`, which was seen to fail without the fix.

## Cost
A copy under another name revokes anew, as it did in 0.3.0. Nothing tells that from a new list of the same patients: both have the same bytes under a
new name, and one must revoke while the other must not. Both are [now refused](copied-file-revokes-again.md) where it matters. A rename was
[fixed later](renamed-file-revokes-again.md).
