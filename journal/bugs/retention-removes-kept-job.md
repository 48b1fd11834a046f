# Retention removes a job that waits for a lift

## Who found it

The author of [kept jobs](../kept-jobs.md), a model. It is open for jobs that have no [spare copy](../spare-copies.md).

## How it shows

A hold outlasts the topic's retention, and the job never runs. The consumer logs the offsets, and loses no other job.

## Cause

A kept job's only copy is in its topic. A broker removes segments by age and size, whatever a group has committed.

## Designs

The last was built, and the others were weighed on paper.

| Design | Obstacles |
| --- | --- |
| Refuse topics whose retention is finite | It refuses nearly every topic. Revoked records would stay for good, so no key could be destroyed. |
| The consumer raises the retention while it keeps a job | It needs `AlterConfigs`, with which it could also remove the timestamp rule that holds a send's deadline. Settings have no compare-and-set, so groups cannot agree on when to lower it. One hold keeps every patient's records, and can fill the brokers' disks. |
| One operator's process does that, from all groups' metadata | It mends the rights and the race, but not the disks. It is one more service, and a job is lost while it is down. |
| Copy the record to the consumer's disk | The partition's next owner is on another host. |
| Copy the record, encrypted, to a compacted topic of the group's | See below. |

## Plain jobs

[Spare copies](../spare-copies.md) at first rescued only encrypted jobs. We held that a plain one could not be copied,
since `encrypt` refuses a held ticket. That took a rule of the API for a rule of safety: the consumer already fetches
those bytes, and only the application must not get them. The copier now seals the whole record under no ticket, and the
reader unseals it into the record that the topic had, which meets the same checks. A sealed value cannot be opened as an
ordinary one, nor the reverse. Its key's grant is checked inside the copy's permit, so a census still counts it.

Turning the job into an ordinary encrypted record was the first idea. The copier cannot tell which headers the key's
deserializer needs, and a plain topic's keys may hold a patient's data.

A job of an unguarded topic is kept too if its work needs a held ticket. It holds no patient's data, so it is copied as
it is. Such a listener's deserializers are now wrapped like any other's, if its factory allows that.

Each kept plain job is read once more, and written once. That was not timed. A plain topic now uses its consumers' ring,
so the operator must list it among the ring's stores. We missed that in the manual, until a model tester pointed out that
its copies' key could be destroyed.

## Without a ring

For a while, a consumer with no ring sealed its copies with a random key that every commit carried. That saved its jobs, but
[the brokers then held both key and copy](groups-offset-opens-spare-copies.md), so it was undone before any release. The key
could also be lost to an expiry, a reset or [a late commit](late-ack-erases-key-of-spare-copies.md). A key from the topic's id
would need no state, but every producer learns that id, so it hides nothing.

## What is left

A consumer without a ring could only store a readable copy of held data, and one without the rights can store none. Both
warn. Refusing to start them would break the documented use of plain topics with no ring. A job that no consumer meets
before retention ends is lost as any Kafka record is.

## Test

`aHeldJobOutlastsItsTopicsRetention` in `GuardedQueueIT` and `OffsetsIT`, `GuardedQueueIT.soDoesOneThatIsNotEncrypted`,
`OffsetsIT.soDoesAnUnguardedTopicsJobThatNeedsAHeldTicket`, and `SpareCopiesIT.plainJobsRunFromCopiesThatNobodyCanRead`.
`RetentionTest` runs the real consumer through seeded orders, with stand-ins for the broker, the guard and the copier.
`SpareCopiesIT.aPlainJobOutlastsRetentionWithoutAKeyRing` and `aJobOutlastsRetentionWithoutTheRightsToCopyIt` are the
expected failures.

## A missing safeguard is refused

The two warnings are now refusals. A `GuardedConsumer` without a ring fails as it is made, and any consumer leaves a partition
paused until it has the ring and the rights. Kafka tells a client its rights only on a topic that exists, and `Write` cannot be
tried on one that does not, so the consumer makes one empty topic for each source. `aConsumerWithoutAKeyRingDoesNotStart` and
`oneWithoutARightOnTheCopiesTakesNoJobUntilItHasIt` replace the two expected failures, and the test that such a group copies
nothing. A job that no consumer meets in time is still lost, and `aHeldJobThatNoConsumerHasMetOutlastsRetention` is expected to
fail. The first takeover of each topic costs two or three more requests, which was not timed.

## Why no fix is left
A job that no consumer has met is known only to the broker, which removes it by age or size and asks nobody. Only retention without end would keep it, and the table above says what that costs.

## From the poll to the copy
One part was our own fault. A consumer that met a held job dropped its bytes, and the copier read it again about 2 s later.
Retention or compaction in between lost a job that a consumer without Fenceline would have run. Now `PolledBytes` notes
where each record's bytes are, `MetJobs` keeps those of a kept job until its copy is stored, and the copier uses them if its
own read finds nothing. A partition that reaches the hole first waits for that copy.

The copier still reads first, since a job with a retired key must be copied soon after a read of its original, and a
poll's records may have been fetched long before. Each job is tagged with its topic's id, or a topic that was made again
would get the old one's jobs.

An audit proposed to refuse a topic whose retention or compaction lag is under a floor. We did not build that. It would
refuse every compacted topic with default settings, and a consumer can be away for longer than any floor. All that it
could protect is those 2 s.

`MakingCopiesIT.heldJobsThatAreRemovedAsSoonAsTheyWereMetStillRun` shows it, with retention and with compaction. Each polled
record costs a few more small objects, which was not timed. The expected failure stays, since no consumer meets its job.
