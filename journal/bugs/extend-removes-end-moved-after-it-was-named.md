# Open: a repeat with `--extend` replaces an end that was moved after it was named

## Who found it
A model tester.

## How it showed
A run named a grant's earlier end, and the patient then moved that end earlier still. The repeat with `--extend` removed
her new end, with status 0.

## Cause
[The batch's record](repeated-grant-file-undoes-later-end.md) says which rows were named, but not with which ends.

## Fix
There was no time to try one. A new format of the record could keep a digest of those ends.

## Test
`InterruptedGrantsIT.aRepeatThatMayExtendLeavesAnEndThatWasMovedAfterItWasNamed` is the expected failure.
