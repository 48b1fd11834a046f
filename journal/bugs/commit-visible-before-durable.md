# M15: a row is seen before it is durable

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
The primary showed 416 rows while its synchronous standby had 412.

## Cause
The commit waits for no disk or standby, and a second transaction makes it durable before the writer is answered. A
synchronous commit would hide its rows, but [could show them long after a
receipt](../postgres-commit.md#do-the-tests-see-it).

## Fix
The reader waits instead. The writer holds an advisory lock until its second transaction ends, and each checked
statement that may have seen its rows waits for that lock before it answers. See [the design](../durable-reads.md).

A plain connection's statement under a ticket waits too, by the guard's hook on the driver. Any other reader that is not
checked does not wait. It can read only declared tables, unless it is a superuser. To hide the rows from it until they
are durable is a synchronous commit, whose wait has no limit and cannot be taken back, so they could appear after the
receipt.

Two ways to reach that reader were tried on PostgreSQL 15, and neither was kept.

- A policy on a declared table that calls `await_durable` made an ordinary role wait, but the owner and a superuser
  still got the row at once. It also made `COPY FROM` and that role's `pg_dump` fail, and a lookup by `lower(...)` in
  200,000 rows lost its index, and took 125 ms in place of 0.1 ms.
- A prepared transaction is durable while its rows are hidden. But `COMMIT PREPARED` may share its message with no other
  statement, so nothing can refuse it if it comes late. One that was sent 1 s late stored its row.

No third way is known. A row that is to survive must be recorded as committed before it is shown, and nothing bounds how
long that takes. A server that finds such a record after a crash cannot tell whether the row was ever shown. If it shows
the row, that may be for the first time after the receipt, and if it does not, a reader may have lost it.

### A later narrowing
A broken key tells of a row too. Under a ticket, a Java statement in auto-commit mode and a Python transaction now roll
back and wait before they report one. A Java transaction that has failed can run no wait, and to put it into the
caller's rollback would keep an aborted effect open. psycopg's `stream` and `copy` had waited before they sent anything,
and now wait at their end. Rows that they hand out earlier could be kept back only by holding them all in memory.
`DurableReadsIT.soDoesItsInsertThatBreaksAKey` and three cases in `tables.py` failed without this. Each such failure
costs one more statement in Java and three in Python, which was not timed.

### Every statement of a guarded process waits: tried, and not kept
An audit of 0.6.0 proposed that a plain connection's statement should wait without a ticket too. A trial of 20 lines in
`SelfCommits` ran `await_durable` after each such statement. `PlainConnectionsIT` passed, but `DurableReadsIT` hung in
both of two runs. In the second, the stack showed the cause. The `ALTER SYSTEM` that drops the absent standby was waiting
for a commit that waited for that standby, so the reload that would end both never came.

In auto-commit mode the statement's locks are gone by the time of the wait, so it cannot tell whether it read a declared
table, and must always wait. A health check or an operator's tool in a guarded process would hang in the same way.
Giving each statement a transaction of its own, as under a ticket, would spare those at three more statements each. That
was not tried, and the trial never reached the expected failure, so it did not show that the reader is mended either.

## Test
`DurableReadsIT`. It replaces an expected failure which asked that the reader get no row at once. That cannot be had for
an update or a deletion, so the new test asks that it get no answer until the commit is durable.
`OpenBugsIT.anUncheckedReaderSeesNoRowThatAFailoverCouldTakeAway` is expected to fail.

## Cost
Reads of protected and declared tables stop while a synchronous standby is down, and under load each can wait for one
flush. With nothing to wait for, the look takes 0.06 ms for each statement, and the locks 0.07 ms for each commit. Each
is the mean of 2,000 calls from `pgbench` on a busy machine, less an empty query.

## Streams are refused
Under a ticket, `stream` and `COPY ... TO` now raise before their first row, and name a named cursor as the remedy. Its
`DECLARE` takes the snapshot and leaves the connection free, so the wait comes before any row. `COPY ... FROM` gives out
nothing, and still waits at its end. The server's answer tells the two apart, so no SQL is parsed.
`test_no_row_is_handed_out_while_the_wait_for_its_commit_cannot_run` in `tables.py` failed before. The older test demanded
that both run and wait at their end, and now has the named cursor and `COPY ... FROM` in their place. It costs nothing.
