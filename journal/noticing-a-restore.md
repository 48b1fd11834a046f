# Noticing that a store was restored

## The problem
A report shows the earliest clean statement that covers a case. A backup brings the rows back, and that statement went on
standing until someone ran `erasure reset`. If the rows were then locked or spared, the report said `erased` for good.

## Options
Only the last was built.

| Option | Why not |
| --- | --- |
| Void the statements whenever a revoked row turns up | In a storm one always does. A guard cannot say at which position a ticket was revoked. |
| A counter in a table of the database | Exact for a whole restore, but the purger would need to write, and every database a new `protect.sql`. It misses one table's restore. |
| Void at each start of the server | Sound for all physical restores, but each restart would move every old case's date of erasure to that day. |
| The system identifier and the timeline alone | They miss a dump and a disk's image, which are the usual restores. |
| **A mark that the log keeps for the owner** | Chosen. |

The mark is opaque to the log, which gives it back before each sweep, so a purger that starts on the restored database needs no memory.
The purger resets the store before it sweeps, since a sweep may take hours. It checks again afterwards, for a restore during the sweep.

PostgreSQL's mark needs no privilege:

- The system identifier, the database's number and the timeline. A failover that lost nothing also changes the timeline, and so re-dates old cases. That errs on the safe side.
- The end of the log. An image of the disk is behind it at first, and may catch up. So the mark also has the server's start, and after another start the place at which
  recovery ended (`pg_last_wal_replay_lsn`) must not be before the mark.
- The number of protected tables and the highest of their numbers. A restore drops one and makes another. A new table that has rows counts too, since [a sweep can fall between the two](bugs/slow-restore-of-a-table-is-not-noticed.md). So does [a partition with rows that was attached since](bugs/attached-partition-is-not-noticed.md).

## What it cannot see
Rows that are loaded into tables that exist, and an image that has caught up and whose last start needed no recovery. The manual says so.
