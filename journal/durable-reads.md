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
