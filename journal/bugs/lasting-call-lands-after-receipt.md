# Open: a call that no rollback undoes can come after the receipt

## Who found it
A fixer, a model, while listing what [the fix for inserts](insert-trigger-calls-another-server.md) leaves open.

## How it showed
A statement under a ticket waited for a lock, the ticket was revoked, and the statement then called `setval` with its
value. It used no protected table.

## Cause
The deadline is held at the commit, and such a call acts before that.

## Fix
None is possible but to refuse every such call under a ticket. The call is in the middle of the application's own SQL,
so no check of the time can be put just before it, and a timeout starts only when a delayed statement arrives. A refusal
would leave no way to set a sequence after reading a protected table, since the transaction then has that table's
tickets.

## Test
`OpenBugsIT.aCallThatNoRollbackUndoesIsNotMadeAfterTheReceipt` is expected to fail.
