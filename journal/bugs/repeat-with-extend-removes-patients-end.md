# A repeat with `--extend` removed an end that a patient had set since

## Who found it
A model tester.

## How it showed
A file granted two patients with no end, and one of them then set an end. The repeat removed it, with status 0.

## Cause
A batch whose rows had no ends left no [record](repeated-grant-file-undoes-later-end.md), so the repeat took it as new.

## Fix
That special case is gone.

## Test
`InterruptedGrantsIT.aRepeatOfRowsWithoutEndsExtendsOnlyThoseThatItsFirstRunNamed` failed without the fix.

## What is left
A run of an earlier release has left no record, so its first repeat still counts as new.

## Cost
Such a batch takes a lookup of its rows and three small calls more, and leaves one record.
