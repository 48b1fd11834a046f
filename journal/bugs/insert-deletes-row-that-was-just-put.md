# T24: an insert deletes the row that was just put

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
On PostgreSQL 17.6, a confirmed row was replaced by a racing insert's placeholder.

## Cause
The revoked row was deleted by its place alone, which that server does not check again after a wait.

## Fix
The deletion also requires the revoked tickets.

## Test
`RowTicketsIT.anInsertDoesNotDeleteTheRowThatReplacedARevokedOneMeanwhile`. It passes on 15 and 18, and on 15 without
the fix too. The finder's script, which showed the loss on 17.6, now holds there.
