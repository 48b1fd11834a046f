# A batch that never arrived was taken for another file's

## Who found it
A tester, a model, left it as a lead. A developer, also a model, reproduced it.

## How it showed
A batch was noted as about to be sent, and was lost. The same token sent another that differed only in a middle row. A colleague who ran the first
file then sent nothing, and the row that differed stayed live.

## Cause
The search for a batch in doubt compared only its first and last rows with the receipts.

## Fix
It compares every row.

## Test
`BulkResultsIT.aBatchInDoubtIsNotTakenForAnotherWithTheSameFirstAndLastRows`, which was seen to fail without the fix.

## Cost
Five pages of receipts for a full batch in doubt.
