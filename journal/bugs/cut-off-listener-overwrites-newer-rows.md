# Fixed: a listener that was cut off from its broker overwrote newer rows

## Who found it

An independent tester, a model, who tried to break [the fix for queued tasks](waiting-task-overwrites-new-owners-row.md).

## How it showed

A host lost its lease and its broker for about 20 s, and another took its partitions. When it came back, it ran the rest
of its old poll, or some queued tasks. The rows kept old values for good, with 8 of 8 such listeners.

## Cause

The starter takes the consumer's assignment for ownership. A consumer that cannot reach its coordinator keeps that
assignment, and the lease's return releases the jobs before it hears of the loss.

## Fix

A pause now ends only when the group has confirmed the consumer. Only a commit makes the broker check a member's
generation, so the starter reads the group's offsets and commits them again. A dropped member's commit fails, its next
poll gives the partitions up, and the pause's old rule for lost partitions applies. Comparing the committed offset with
the job's would need no commit, but misses a new owner that has stored rows and not yet committed.

That left three cases: a queued task, a consumer that the outage had not paused, and a group with no offset. `Membership`
now covers them. A thread looks at the lease four times a second. If the end that it saw last has passed, there was an
outage or a freeze, however short, and the consumer is in doubt from the lease's return until its group confirms it.
Meanwhile a poll's records are put back, and queued tasks wait. They are refused after 10 s, unless
[the listener may be waiting for them](outage-wedges-unguarded-listener.md). Refusing them at once would have done so in every outage of the log, in which no partition moves.
A group with no offset is given the first that the consumer fetched, which passes no job.

A consumer can also be dropped while its host keeps the lease. A group does that by two timeouts, and the consumer can
follow both, as a lease's holder does. `GroupContact` reads Kafka's count of answered heartbeats, and times the polls. The
consumer is in doubt from halfway through its session, or once a poll is overdue. A job then does not start, and neither
it nor a task can commit, which the connection asks after the last statement. So tasks that have started, or that were let
run for a waiting listener, are covered too. Confirming on a timer was not built: only the consumer's thread can ask, so
the tasks behind every long call would be refused without end. Heartbeats come from another thread, and cost nothing more.

## What only the database can order

An administrator can remove a member, or a second one can take its `group.instance.id`, with no timeout. It learns that
from its next heartbeat. A commit that has passed its check can also land just after a move, and an unguarded topic's
jobs are not checked, since their offsets may be committed already.

Asking the group before each task would cost two round trips and a poll's step for each, and still leave the time from
the answer to the commit. Only the database can close that: a row for each partition with its owner's generation, which
every job's transaction locks and compares. That is `fenceline_guard.owners`.

Generations alone were not enough. They start again in a group that was deleted, which would bar its consumers for good,
and they stand still when a static member is replaced. Random tokens alone would refuse the first job of every new owner.
So a row has both. A later generation takes it at once. Any other consumer is refused, asks its group, and may then
replace just the token that it met. `owners.pml` finds an overwrite if any part of that rule is left out.

The row is locked `FOR SHARE`. An advisory lock would write nothing, but under `REPEATABLE READ` the comparison would then
see an old row.

## Test

`JobsIT.andOneThatItHasNotYetHeardOfLosing` ran all three old jobs without the first fix, under both versions of Boot. It
has the broker drop a member whose heartbeats are rare. `OffsetsIT.aQueuedTaskIsLeftToWhoeverTookItsPartitionInAnOutage`,
`aListenerThatAnOutageDidNotPauseTakesNoJobOfALostPartition` and `aPausedListenerOfAGroupWithNoOffsetGivesUpALostPartition` each ran the old job
without the second. `aQueuedTaskRunsAfterAnOutageThatMovedNothing` checks the other side.
`JobsIT.aConsumerThatHasNotYetHeardOfTheMoveOverwritesNoRow` has two services, with a removal and with a static twin. It
replaced an expected failure which asked that the old task should not even start, as no design can promise.
`OffsetsIT.aListenerThatHearsNothingFromItsGroupStoresNothingUntilItDoes` and `norDoesOneThatHasLeftItsGroupForTakingTooLong`
each stored the old row without `GroupContact`.

## Cost

Each consumer has one more thread. After an outage it goes on two round trips later, and not while the group's
coordinator cannot be reached.

`SpringStormIT` failed three times on four cores after `GroupContact` came, with almost no rows committed, and the new check
was suspected. That was wrong. The services took 47 s or more to start there, while the revokes are over in 60 s, and
release 0.4.0 failed in the same way on those cores. The test is scheduled on twelve.
