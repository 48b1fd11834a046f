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

## Fix
The grant is held before the commit, and revoked after it. Where nothing can be held, the server still revokes first, and takes a failed write back with new tickets. See [the design](../doubts-become-holds.md).

## Test
`HapiCommitsIT.aWithdrawalWhoseCommitFailsLeavesTheGrant` was an expected failure.
