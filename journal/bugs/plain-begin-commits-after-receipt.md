# A transaction that is begun in SQL commits a revoked row

## Who found it
An independent tester, a model, who read the fix for a plain connection's commit.

## How it showed
After `BEGIN` in auto-commit mode, as the driver's XA sends it, a row was committed 5.5 s after its receipt. So was a
prepared transaction.

## Cause
Tickets were noted only with auto-commit off, and were forgotten once `PREPARE TRANSACTION` left the connection idle.

## Fix
Every statement of an effect notes its tickets, and they are forgotten when the connection is next idle. A transaction
with tickets cannot be prepared, since any session could commit it later.

## Test
`SelfCommitsIT.transactionThatBeginsInSqlKeepsItsTicketsUntilItsCommit` and `transactionWithTicketsIsNotPrepared`.

## Cost
Two-phase commits fail under a ticket.
