# TB6 and TB7: the purge fails on cycles and on some keys

## Who found it
An independent tester, a model, who tried the first version of these fixes.

## How it showed
Rows that referred to each other stayed, and an `ltree` key failed every purge. The fix for T21 caused both.

## Cause
Each row tried to delete the other first. The key's `=` was not on the purger's search path.

## Fix
A batch is first tried as one deletion, and keys are compared by their index's operator. A cycle still stays if it spans
tables, or shares a batch with a row that must stay.

## Test
`PurgeIT.rowsThatReferToEachOtherGoWhateverTheKeysType`. It passes, and was not run without the fix. The finder's script
was not run again.
