# Open in part: a call that no rollback undoes can come after the receipt

## Who found it
A fixer, a model, while listing what [the fix for inserts](insert-trigger-calls-another-server.md) leaves open.

## How it showed
A statement under a ticket waited for a lock, the ticket was revoked, and the statement then called `setval` with its
value. It used no protected table.

## Cause
The deadline is held at the commit, and such a call acts before that.

## Fix
The call is in the middle of the application's own SQL, so no check of the time can be put just before it, and a timeout
starts only when a delayed statement arrives. It can only be refused, and a guarded connection now does that whenever
its transaction has tickets. A sequence is set in a transaction that has none.

To refuse by privilege alone would delete the whole search. It was weighed and not built. It refuses every service that
owns a table with a `serial` column or has `GRANT ALL` on sequences, and every audit trigger that runs as its owner,
though none of them makes such a call. So privilege decides only who is searched. A role that can reach no such call,
as one with only `USAGE` in a database with no definer function, pays nothing. For the others, the search goes in the
message that begins the statement, and replaces the later one.

The privileges are read with the list of tables, every 30 s. A plain connection has no such message, and Python's
`transaction` lets a program use the connection itself, so both stay open. The next step for a plain connection is to
ask for the privileges once, and to send `report_lasting` ahead of the statements of a role that has them.

## Test
`EscapesIT.underATicketNoStatementMakesSuchACallThoughItUsesNoProtectedTable` failed before.
`OpenBugsIT.aPlainConnectionsCallThatNoRollbackUndoesIsNotMadeAfterTheReceipt` is expected to fail.
