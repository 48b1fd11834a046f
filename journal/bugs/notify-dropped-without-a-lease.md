# A notification was dropped in silence when the lease had expired

## Who found it
A tester, a model, left it as a lead. A fixer, also a model, reproduced it.

## How it showed
A guarded transaction sent a `NOTIFY` that had a comment in it, or was computed. Its commit returned normally, but had
rolled back, since a ticket was revoked or there was no lease.

## Cause
The server shows no queued notification, so the library looks for one in the text. A transaction in which it found none
passed for one that had only read, and ended quietly whatever had become of its tickets.

## Fix
Only a revoke ends such a transaction quietly, as on a plain connection. Without a lease the commit fails with `FL002`.
The search also allows for comments.

## Test
`DriverIT.aCommitThatMayHaveNotifiedUnseenFailsWithoutALease`, and three more cases of
`CopiesIT.aNotificationIsCommittedUnderTheCheck`. All four failed before.

## Cost
A transaction that only read fails if the lease expires between its last statement and its commit.
