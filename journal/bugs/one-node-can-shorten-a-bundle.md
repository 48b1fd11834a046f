# R4, second half, open: one node can leave a revoke out of a bundle

## Who found it
An independent tester, a model, who read the code of release 0.3.0.

## How it showed
A node gathers less than the whole case, logs a manifest for that, and asks the others to sign the checkpoint. The
bundle verifies. Only `verify --rows` notices.

## Cause
The other nodes sign that the manifest is in the log, and not that it is true.

## Fix
Not tried yet. `verify` now says only that none was dropped since the export. The fix is for a majority each to count
the selection, and to sign the count with the selection, `through` and the time. That is bundle format 3, in both
verifiers.

## Test
`ReceiptGapsTest.oneNodeCannotLeaveARevokeOutOfABundle` is an expected failure. It plays the dishonest node against two
real ones.
