# A withdrawal whose commit fails in HAPI still revokes

## Who found it
An earlier developer, a model, who listed it as a limit of the design.

## How it showed
The log accepted a withdrawal, and HAPI's commit then failed. The Consent stayed active, and its grant stayed revoked.

## Cause
The log and HAPI's database do not commit together, and a revoke cannot be undone. Whichever goes first, the other can fail.

## What was tried
The revoke was moved after the commit, first with nothing else, and then with [an outbox in HAPI's database](../hapi-outbox.md). With the outbox this
bug's test passed, and so did the 63 other cases. But a server that stopped after its commit then left a stored withdrawal with live access, for as long
as no server ran. That breaks a promise, so it was rejected.

## Why no fix is possible
The promise needs the revoke to be accepted before the commit is sent. The commit can fail after that, and tickets never come back.

## What was fixed
Every row, and the outbox's entry, is written before the revoke, so only other callbacks and the commit itself can fail after it. The server then takes
the failed write off the patient's record, and the stored Consent gets its grant again, with new tickets. It does not if it stops first, or if the
transaction held a draft, whose record looks the same whether it committed or not.

## Test
`HapiCommitsIT.aWithdrawalWhoseCommitFailsLeavesTheGrant` is an expected failure. `aConsentWhoseWithdrawalFailsToCommitGetsItsGrantAgain` and
`anEarlierEndThatFailsToCommitIsTakenBack` show the fix. `takingBackAFailedWithdrawalUndoesNothingElse` and
`aWithdrawalWhoseCommitLandsAfterItWasReportedAsFailedIsNotTakenBack` show that it gives no more.
