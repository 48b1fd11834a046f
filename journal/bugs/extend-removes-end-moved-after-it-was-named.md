# Open: a repeat with `--extend` replaces an end that was moved after it was named

## Who found it
A model tester.

## How it showed
A run named a grant's earlier end, and the patient then moved that end earlier still. The repeat with `--extend` removed
her new end, with status 0.

## Cause
[The batch's record](repeated-grant-file-undoes-later-end.md) says which rows were named, but not with which ends.

## Fix
[A patch that is not applied](extend-removes-end-moved-after-it-was-named.patch)
keeps each row's first named end in format 2 of the record, and extends only from that end. Rows
that an earlier release named would need `--again`. It passed the lint and `InterruptedGrantsIT`. `BulkResultsIT`,
`ConsentIT` and `EndDatesIT` failed at a load of over 100, the last of them twice, and `BulkIT` did not finish. There
was no time to trace that, or to run them on a quiet machine.

## Test
`InterruptedGrantsIT.aRepeatThatMayExtendLeavesAnEndThatWasMovedAfterItWasNamed` is the expected failure.
