# Fixed: a crash of PostgreSQL could undo deletions that had been stated

## Who found it
A tester, a model, asked whether a purge's deletes are durable before its statement. Reading showed that they need not be. No crash was made to show it.

## Cause
A purge commits with the session's own `synchronous_commit`, and so does any component that deletes a row first. With that off, the census sees a row as gone
some hundreds of milliseconds before its deletion is on the disk.

The mark catches most such crashes at the next sweep, since recovery then ends before it. It misses two. One comes between the census and the mark, under a pool that
reconnects in silence. The other is a backend's crash, after which the postmaster keeps its start time, once the log has grown past the mark again.

## Fix
Each scan of the census ends with a commit that waits for the local disk, if the log has anything unflushed. That covers everybody's earlier deletions, where making
the purge's own commits synchronous would not. It runs on the scan's own connection, so a crash in between fails the sweep. It waits for no standby, since a promotion is
noticed as a restore.

## Test
`DatabaseErasureIT.aDeletionThatWasCommittedWithoutWaitingIsOnTheDiskBeforeItCounts`.

## Cost
Up to two flushes for each table in a stated sweep. Not timed.

## A lead beside it that was not real
The rows of an unconfirmed grant that a revoke of its whole app has ended do not escape the purge. A table compares the counts before it looks at a hold, so that ticket is revoked,
though its cell is still held. A ticket from the gap is revoked or foreign, and a foreign one counts as kept. This is by reading `Table` and `EarlierTickets`.
