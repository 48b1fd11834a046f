# A lone node lost its last write if both copies of it rotted

## Who found it

A reader of the code and the manual of 0.5.0, a model.

## How it showed

In a test, one letter of the last entry was changed wherever it was stored. The node started without a complaint.

## Cause

Both copies share one sync, so a power cut can tear both, and nothing tells that from rot. Among several nodes the start
gate treats the disk as an old one, and the others have the entry. A lone node has no such help.

## Fix

A lone node no longer uses the tail, and so syncs a note after each write. That alone would only have moved the fault,
since a rotten note counted as none. But a power cut can tear only one of the two, so a bad write beside a bad note is
now damage, and the node refuses to start.

A lone node pays two syncs for each append again. [An earlier measurement](../one-sync.md) put that at about 0.3 ms, and
it was not repeated. Checksums by sector were considered, and dropped because a tear may leave any bytes.

## Test

`DamageTest.aLoneNodeNoticesRotInEveryCopyOfItsLastWrite` and `TornWriteTest.soItIsIfItsNoteHasRottedToo` failed without
the fix.

## Cost

A lone node syncs twice for each append, as above.
