# One transaction that stayed open stopped HAPI's outbox

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
A commit's connection was reset on HAPI's side only, so PostgreSQL kept the transaction open. Another patient's committed Consent had no grant after 40 s.

## Cause
The outbox's only thread waited for that transaction's outcome, with no limit.

## Fix
Failed writes are taken back on a thread of their own, and that wait has a limit of 2 s, after which it is tried again.

## Test
`HapiCommitsIT.aTransactionThatStaysOpenAfterItFailedHoldsUpNoGrant`, which was seen to fail without the fix.

## Cost
One more thread.
