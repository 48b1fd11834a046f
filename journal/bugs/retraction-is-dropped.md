# A failed withdrawal was never taken back

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
A withdrawal failed to commit, and so did its prompt repeat. Or a transaction of two failed, and only one was written again. An active Consent then stayed
without its grant.

## Cause
A failed write was taken back only if all its Consents were still on record as it had left them, and was forgotten otherwise. The repeat's failure then put
the first write back.

## Fix
Each Consent is taken back by itself. A failed write that lies under a later one is tried again each second, for up to ten minutes.

## Test
In `HapiCommitsIT`, `aFailedTransactionIsTakenBackThoughOneOfItsConsentsIsWrittenAgain` and the last case of
`aWriteThatIsTakenBackKeepsTheEndThatOthersHadSet` were seen to fail without the fix.

## Cost
A few requests each second while such a write waits.
