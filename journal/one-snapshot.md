# One snapshot of a database

## The problem

A statement of erasure says that a database holds no revoked row. The purger counted each table in its own transaction,
so [a row that moved](bugs/moved-row-is-stated-erased.md) from a later table to an earlier one was in neither count.

## Options

Only the last was built, and none was timed.

| Option | Why not |
| --- | --- |
| One `REPEATABLE READ` transaction, and nothing else | `TRUNCATE`, a rewrite and a detach ignore snapshots. `INSERT INTO archive TABLE results; TRUNCATE results` after the snapshot hides the row in both tables. |
| The same, and compare the catalog before and after | It never finishes beside a staging table that is truncated more often than a sweep takes, and the store becomes overdue. |
| Lock every table first, as `pg_dump` does | It is right, but `ALTER` of a small table waits for the scan of the largest, and readers queue behind that `ALTER`. |
| Lock every table first, each after a savepoint, and let go of each once it is read | Chosen. |

Rolling back to a savepoint frees the locks that were taken after it, and keeps the transaction's snapshot. The tables
are locked from the largest to the smallest and read in the other order, so a table is locked while it and the smaller
ones are read.

`LOCK`, `SET` and `SAVEPOINT` take no snapshot, so the first query after them does. That query lists the tables again, and
the sweep fails if they differ from those that were locked. A wait for a lock ends after 0.5 s, before the server looks
for a deadlock, so that an owner's transaction is not its victim.

## What it does not cover

An owner's transaction that copies a revoked row, and commits after the sweep, is a load of rows. The statement was true
at its snapshot. The next sweep deletes that row, or counts it, and [a count now overrules](bugs/report-says-erased-beside-kept-rows.md)
the earlier statement.
