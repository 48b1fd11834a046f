# A call that no rollback undoes could come after the receipt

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
though none of them makes such a call.

For a while, privilege decided who was searched. That was read every 30 s, which left a gap after each grant. The guess
had been that the privileges were the cheap question, and it was wrong. These are the means of 300 calls from `pgbench`
on PostgreSQL 15, where an empty query took 0.06 ms.

| before each statement | two runs |
| --- | --- |
| read the role's privileges | 1.62 and 1.81 ms, and 2.28 ms with 300 sequences |
| search an insert | 0.65 and 0.72 ms |
| search a query | 0.42 and 0.55 ms |

So every statement under a ticket is searched, and the code for privileges is gone. One that uses a protected table paid
for that search already. A plain connection asks in a round trip of its own, once for a text that a transaction repeats.
It asks nothing before `SET` or `LOCK`, which must precede a transaction's first query. Python lets a program use any
cursor, so its module wraps psycopg's classes. A cursor factory would have missed the cursors that were made earlier.

The text travels in hexadecimal. In the clear, each test that holds a statement up in the network would have held the
search instead, and passed without showing anything.

## Test
`EscapesIT.underATicketNoStatementMakesSuchACallThoughItUsesNoProtectedTable` and
`PlainConnectionsIT.aPlainConnectionsCallThatNoRollbackUndoesIsNotMadeAfterTheReceipt` failed before. The tests after
the latter cover triggers, `COPY` and a new grant, and `tables.py` covers seven ways to send a statement from Python.
