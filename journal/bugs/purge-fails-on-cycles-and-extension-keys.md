# TB6 and TB7: the purge fails on cycles and on some keys

## Who found it
An independent tester, a model, who tried the first version of these fixes.

## How it showed
Rows that referred to each other stayed, and an `ltree` key failed every purge. The fix for T21 caused both.

## Cause
Each row tried to delete the other first. The key's `=` was not on the purger's search path.

## Fix
A batch is first tried as one deletion, and keys are compared by their index's operator. If that fails, each row is
deleted in one statement with all the revoked rows that refer to it, in whichever table.

## Test
`PurgeIT.rowsThatReferToEachOtherGoWhateverTheKeysType` and
`ValidWorkIT.aCycleThroughTwoTablesIsPurgedUnlessALiveRowIsInIt` pass, and were not run without the fix.
`revokedRowsThatReferToEachOtherArePurgedBesideOneThatMustStay` was an expected failure, and passes now. The finder's
script was not run again.
