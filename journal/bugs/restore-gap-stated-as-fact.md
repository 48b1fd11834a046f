# W1: after a restore, answers stated as fact what the missing history may hide

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
One patient granted for the first time after the backup, one granted again, and one revoked. After the restore, the
console and `fenceline grants` said "never granted", gave an ending that was too early, and named the restore as the
cause. A case that had lost a revoke was a green "Complete", and a later receipt said "No such access had ever been
granted".

## Cause
No reply had the times of the backup and the restore, so nothing that showed the history could know of its hole.

## Fix
A patient's history now carries those times, and `never_granted` is false on a restored cluster. `grants`, `receipt
search` and the console's searches print them, and the console's case warns unless its range of time lies clear of them.
Receipts and bundles are read offline and have no such times, but their ids show that a restore came before, so their
text and the second verifier say so.

## Test
`ConsoleRestoreIT` and the end of `OperationsIT.receiptsOutliveNewKeysAndARestore` failed before the fix.

## Cost
A search costs one more linearizable read. A program that took `never_granted` for "the list is empty" must look at
`grants`.
