# Making PostgreSQL hold the deadline

## The problem
Killing a late writer is not enough, since its `COMMIT` may already be in a network. The plan was to set a
server-side time limit, check, and then commit. Which limit, and is it really enough?

## The trial
A throwaway client that speaks the wire protocol itself, on PostgreSQL 15.18, with a limit of 300 ms and a
hold-up of 1 s. The figures are late commits in 10 tries.

| limit | commit held whole | simple message cut in two | extended protocol cut after Parse | backend frozen | slow deferred trigger |
| --- | --- | --- | --- | --- | --- |
| `statement_timeout` | 10 | 10 | 0 | 10 | 10 |
| `idle_in_transaction_session_timeout` | 0 | 0 | **10** | 0 | **10** |
| both | 0 | 0 | 0 | 0 | 10 |
| idle limit, constraints immediate | 0 | 0 | 10 | 0 | 0 |
| deferred trigger that compares `clock_timestamp()` | 0 | 0 | 0 | 0 | 0 |

The obvious answer, the idle limit alone, has two holes. The timer stops at the first whole message, and the
JDBC driver's `commit()` sends several. And deferred triggers run inside the commit, where not even
`statement_timeout` applies.

## The choice
The idle limit, immediate constraints, and `COMMIT` as one simple message, which the table's fourth row shows
to be safe in every column that still applies. It needs the driver's `BaseStatement`, which is public but not JDBC.

The trigger scored as well, but needs a table and a function in every database, and only works if it fires
last. Both limits together closed the one cut that was tried; a single message leaves no other cut to think about.

## A third hole, found by reasoning
A synchronous commit waits for the disk and for standbys with its rows still hidden, and no limit ends that
wait. So the guarded commit is asynchronous, and a second transaction that writes only to the WAL makes it
durable after the permit has closed. That costs a round trip, and shows rows a moment before they are durable.

## Do the tests see it?
Each safeguard was taken out in turn, and `LateCommitIT` (8 tests) run on the result.

| change | tests that failed |
| --- | --- |
| the driver's own `commit()` | 1: the commit cut between messages |
| no immediate constraints, and a synchronous commit | 2: the trigger and the standby |
| `statement_timeout` for the idle limit | 4: both network cuts, the frozen sender and the dead one |

The first network tests cut inside a message, where the driver's commit is safe too; the cut between messages
was added for that reason. Another mistake was to stretch the limit for clock rates here as well as in the guard.

## Reads
Row-level security against a table of epochs in the database was weighed on paper and dropped: a long
transaction would see old epochs in its snapshot, and the copy would need a lease of its own. Checking in the
component has neither problem. The price was that a role with `SELECT` saw everything, until
[tables were protected](protected-tables.md).

## A fourth hole, found in the driver
Maven had no source jar for driver 42.7.15, so its jar was decompiled with Vineflower. Before any query,
`QueryExecutorImpl.sendQueryPreamble` sends a `Close` for each statement or portal that was evicted or collected since the last. One that
falls between the timer's start and the commit stops the timer. With the network cut just after it, the commit succeeded
after the complete receipt (`aCommitHeldBehindTheDriversOwnMessageFails`). So a single message did leave another cut.

The commit's message now starts with a comparison of `clock_timestamp()` to a deadline that the server noted in a
transaction-local setting. That holds whatever the driver sends first, and needs no table or function. The timer stays, to free locks.
The driver splits a text of several statements into one message each, so the text goes through `QueryExecutor.wrap`.
Run in turn twice, single-row writes fell from 53% of the unguarded rate to 43 and 49%; batches of 500 did not change.

`autosave` was refused because its savepoint would come before the commit. That was wrong for this version, which sends none before a bare
`COMMIT`; only the `RELEASE` of `cleanupSavepoints` fell in the window. The commit's new text would get a savepoint, so the refusal stays.

## A fifth hole: a lock inside COMMIT
"All that can wait is done before the check" was a guess, and wrong. `NOTIFY` takes a cluster-wide lock inside `COMMIT`, and a
notifying session that waits for an absent standby holds it. With a `pg_notify` trigger on the table, release 0.1.0 committed 10.7 s after
the revoke, when the standby setting was reset, under a receipt that said acknowledged at 0.7 s (PostgreSQL 15.18).

Refusing tables with triggers would miss a `pg_notify` in any statement. So the commit's message sets `lock_timeout` to what is left of
the window. That also replaces the comparison of clocks, since a negative limit is an error. The same program now fails with "missed its
window" within 400 ms, and no row appears.

## A flush on the wrong server
The flush was a message of its own. Behind PgBouncer in transaction mode it can go to another backend, and after a crash to the
restarted server, where it succeeds and proves nothing: 4 of 8,388 acknowledged writes were lost in five crashes. Commit and flush
now travel as one message, which a pooler cannot part. `DurabilityIT` repeats the five crashes with 32 writers, and promotes a standby.

The price is that the permit stays open through the flush, so a slow standby can hold a receipt for the permit's 600 ms.
A cancelled wait for a standby ends with only a warning, so that warning is turned into "outcome unknown".

## A pause that the sender's clock missed
A paused virtual machine wakes with a lease that looks live, and a window that opens after the pause is in time by the server's clock.
So the lease is tied to that clock: it is measured from a reading of the server's time that was taken before the lease was asked for.
A pause after that reading shows as time passed, and one before it is also before the lease. The guard does not know when its lease was
asked for, so the longest possible lease is taken off its end. The first commit of a process can therefore wait for a renewal. This is tested
with a clock that leaves the pause out, not on a real guest.

## The pool's log
Redacting the exception was too late: HikariCP sees it first, and logs it with the row's values when it evicts a connection. Statements
now run on the driver's own objects, so the pool sees no error, and finds the dead connection when it is given back.

## What a row a commit costs
The aim was 75% of plain JDBC's rate, and it was missed: 55 to 57% in `Throughput`, from 49%. To see what was possible, a throwaway
client sent each variant's SQL in turn, 6,000 times, with no guard. These are medians on a busy machine, where plain took 370 µs.

| SQL | of plain | |
| --- | --- | --- |
| admission alone, and a plain commit | 93% | |
| the whole protocol | 72% | |
| with `SET LOCAL` for `set_config` in the flush, and its argument typed | 75%, where the row above gave 71% | kept |
| without those two settings | 76% | A transaction's own durability, and the warning of a cancelled wait, would be lost. |
| that, with the time check in a function | 78% | Needs the function in every database. |
| with no time check either | 84% | Unsafe. |
| a synchronous commit and no flush | 76% | Unsafe, and no faster. |

The guess had been that the second transaction was the cost. It is not: parsing and planning the commit's message is, and that must be
one simple message. The library adds another 80 to 100 µs over the bare SQL, spread thin over binding, the pool and three checks, with
cold caches after each wait. So a warm loop gets about 60%, and the SQL alone would only just meet the aim. Batches are the remedy.
