# Some writes on a plain connection got no checked commit

## Who found it
An independent tester, a model.

## How it showed
A proxy held a write up until after the receipt, and the row was stored. It took one of four uncommon forms: a string
with `VACUUM` first, a write inside `COPY ... TO`, and a statement or a `COPY` that waited behind another thread's
`COPY`. A statement under a unit of work with no effect did so once.

## Cause
Each passed by the hook that gives an effect's write in auto-commit mode a transaction of its own.

## Fix
A string that refuses a transaction is sent again only if it is one statement. The second `COPY` is refused by
[another fix](copy-begun-outside-effect-commits-revoked-rows.md).

A `COPY ... TO` gets a transaction of its own, which ends in its last read. A statement first waits out another thread's
`COPY`, and only then looks at whether a transaction is open. A unit of work's statements count as an effect's, unless
the gate would let them through anyway.

The driver leaves the answer of a cancelled `COPY ... TO` unread. Without any guard, on version 42.7.15, `SELECT 2` then
gave 1, the answer to the query before it. No rollback could be trusted there, so the connection is closed.

## Test
In `PlainConnectionsIT`, these failed before: `noWriteFollowsACommandThatRefusesATransaction`,
`aCopyToTheClientCommitsNoWriteUnchecked`, `aWriteThatWaitsBehindAnotherThreadsCopyIsCheckedToo` and
`aUnitOfWorksStatementThatIsHeldUpDoesNotLandAfterTheReceipt`.

## Cost
Those forms take three more round trips, and their tables need declarations.
