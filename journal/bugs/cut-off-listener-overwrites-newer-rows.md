# Fixed for outages: a listener that was cut off from its broker overwrote newer rows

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

## Why a part is open

A consumer that is dropped while its host keeps its lease gets no sign of that, with or without the starter. The group
can drop it just after any check, and the database does not know who owns the partition. So no check on the consumer's
side closes the gap. Only a row that stores its job's offset, and refuses an older one, can do so, and that is the
application's schema. Confirming on a timer would narrow the gap, and was not built: only the consumer's thread can
ask, so the tasks behind every long call of a listener would be refused, and run again without end.

## Test

`JobsIT.andOneThatItHasNotYetHeardOfLosing` ran all three old jobs without the first fix, under both versions of Boot. It
has the broker drop a member whose heartbeats are rare. `OffsetsIT.aQueuedTaskIsLeftToWhoeverTookItsPartitionInAnOutage`,
`aListenerThatAnOutageDidNotPauseTakesNoJobOfALostPartition` and `aPausedListenerOfAGroupWithNoOffsetGivesUpALostPartition` each ran the old job
without the second. `aQueuedTaskRunsAfterAnOutageThatMovedNothing` checks the other side.
`JobsIT.andSoIsOneWhoseConsumerHasNotYetHeardOfTheMove` is the expected failure for a drop with no outage.

## Cost

Each consumer has one more thread. After an outage it goes on two round trips later, and not while the group's
coordinator cannot be reached.
