# Keeping readers from rows that are not durable

## The problem
A guarded commit is asynchronous, since nothing ends a wait for a standby, and a second transaction makes it durable.
Meanwhile a reader can act on a row that a crash or a failover then takes away.

## The options
These were weighed, and only the last was built.

| option | what speaks against it |
| --- | --- |
| a synchronous commit | Its rows can appear long after a receipt. |
| the reader hides such rows | The old version of an updated or deleted row is gone from its snapshot. |
| the reader flushes what it saw | It cannot commit in the middle of its own transaction. |
| the reader compares positions in the WAL | A standby's position needs `pg_read_all_stats`. |
| the reader waits for a lock of the writer's | Reads stop while a standby is down. |

## The choice
A lock of the second transaction's alone leaves a gap after the first commit. A session's lock alone can be left behind,
by a commit that fails or a cancel between the two, and behind a pooler no client could release it. So there are both.
The session's lock has the second and the transaction's id in its key. It counts only if that transaction has committed,
and only for 5 s, and the session's next commit releases it. A server that stands still for longer in that gap is missed.
If someone cancels or ends the writer's wait, its readers go on, as they do after any commit of PostgreSQL's.

A reader looks once after its statement, and waits only for the commits that it finds then. A statement that used no
protected or declared table, and an insert that met no row, wait for none. A replica has no such locks, and gets only
what the primary has flushed. Components of 0.3.0 neither take the locks nor wait.

## A look that costs less
Each look read all of `pg_locks`, which no short read could afford. Now every commit also shares one lock, from before its
first transaction ends until its second does. A reader tries to take that lock alone, and gives it back in the same
expression. If it got it, no commit is under way. Comparing the WAL's positions would need no lock, but a query that
prunes a page writes to the WAL, and nothing flushes that for seconds. `verification/models/verdict.pml` checks the order.

## Readers that are not guarded
Three designs were built for a reader that runs no code of ours. Each ran on PostgreSQL 15 from psycopg, on a declared
table of 200,000 rows. For the first two, the synchronous standby was absent.

| design | what happened |
| --- | --- |
| A policy on the table makes each scan wait. | A component's plain query waited, and the owner's saw the row. An indexed `lower(e) =` went from 0.3 to 56 ms, and `COPY FROM` was refused. |
| The commit is synchronous, and is cancelled if a revoke comes. | Nobody saw the row until the cancel. With four of the server's time limits at 300 ms or less, the wait went on. Once the client's socket was closed, the row stayed hidden for 5.5 s, and appeared when the standby was dropped. That is an effect after the bound. |
| The second transaction locks the table. | A reader that polled saw 46 of 500 rows in the gap before that lock. |

A commit that is in the WAL cannot be taken back, and nothing in the server ends its wait for a standby. So if the
standby is silent and the client is dead, the row must appear either early or late. Late would break the deadline, which
is the product's promise, so it stays early, and the bug stays open. Python's own queries in a transaction now wait too,
and any other reader can call `await_durable`.
