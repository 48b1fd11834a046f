# A limit: a receiver that freezes, or whose clock steps back, stores a write late

## Who found it
A reader of the manual of release 0.3.0, a model, who found that two pages disagree.

## How it showed
It was first read and not run. The deadline is promised whatever the wall clocks say, but PostgreSQL and Kafka judge a
write's deadline by theirs, and commit a moment after that check.

## Cause
No client can act between a server's own check and its own write.

## Fix
None is possible for the freeze. Take the last instruction at which the server can still refuse the write, and stop the
server just after it. To the client that looks the same as a server that died just before it, or a network that was cut.
The receipt is due within 4 s in all three cases, and in the first the write lands whenever the server goes on. A
further check, a second phase or a later undoing only moves that last instruction, and another session cannot end a
frozen one.

Neither server shows a monotonic clock, and PostgreSQL's timers compare the wall clock when they fire. The commit's
message now also fails if the clock reads earlier than when the window opened, and is then sent again. Before, a step
back let through every delay up to its own size. Now the delay must match the step to within 400 ms. Kafka is unchanged.

What is stored keeps its tickets, so no guarded reader gets it. Kafka's late copy is also
[encrypted](../encrypted-values.md), so that half is a limit in docs/kafka.md. PostgreSQL's late row could stay until
some later revoke, since a purger made its last sweep one fence wait after each. A commit takes its readers' lock before
its check of the time, so the default purge now looks for such locks first, and sweeps again until all those
transactions have ended. That half is now a limit in docs/postgresql.md.

## Test
In `FrozenBrokerIT`, a debugger stops a real broker
just before its write, the receipt completes, and the record is stored when the broker goes on. Neither a guarded nor
an unguarded consumer can read it.

`PurgeIT.aRowThatAServerStoresAfterStandingStillIsNeverReadAndIsPurgedWithNoFurtherRevoke` covers the other half. A
trigger that defers itself into PostgreSQL's commit stands in for the freeze there, and the row is stored after the
receipt. That test once passed by mistake. A first commit opens its window again until it has a lease that is newer than
its reading of the server's clock, and the second opening ran the trigger before the check. It now defers itself until
the `COMMIT`.

`PlainConnectionsIT.aCommitIsLateIfTheServersClockHasSteppedBack` failed before the change for the clock.
