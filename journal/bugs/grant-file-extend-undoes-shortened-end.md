# A repeat with `--extend` undid a patient's earlier end

## Who found it
A model tester. [Another page](repeated-grant-file-undoes-later-end.md) has the related fixes.

## How it showed
A file set an end, and the patient then moved it earlier. The repeat with `--extend` put the file's end back.

## Cause
After a run without `--extend`, a repeat with it extended every grant that ended before its row.

## Fix
The batch's record lists the rows whose grants kept earlier ends, and only those are extended. That left
[rows without ends](repeat-with-extend-removes-patients-end.md) and
[ends that moved after they were named](extend-removes-end-moved-after-it-was-named.md).

## Test
`InterruptedGrantsIT.aRepeatThatMayExtendUndoesNoEarlierEndThatCameAfterItsOwn`.

## Cost
The record has one more bit for each row. Nothing was timed.
