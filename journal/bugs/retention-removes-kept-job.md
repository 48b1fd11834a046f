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

A consumer with no ring used to make no copy. It now seals with a random key that every commit carries, until the group
has passed each job that may have a copy. The copier takes the key from the broker's answer, so no copy exists before its
key is durable. An owner that has kept every job has nothing to commit, so the consumer commits for it.

- The next owner cannot tell from the metadata how far the copies reach, since they are made after the commit. It carries
  the key up to the partition's end at its takeover.
- A key can be lost, to an expiry, a reset, or the commit of an older release. Its copies then count as absent, so they are
  made again, and no partition waits for them. They still count for deletion, since a former owner's view may be stale.
- Kafka's client and Spring log a failed commit with its metadata, so a commit that has a key prints only its offset.
- A key from the topic's id would need no state, and could not be lost. But every producer learns that id, so it hides nothing.

Only records that were readable in their topic get such a key. Whoever may describe the group and read the copies' topic
can open them, as a ring's holder can, and that includes a revoked job's copy until the group has passed it.

It costs [a commit a second](late-ack-erases-key-of-spare-copies.md) while a key is needed,
and a look at the partition's end at a takeover. That was not timed. An older consumer
cannot read metadata that has a key, so it repeats the finished jobs behind the first kept one. If retention has removed
a job that has such a copy, it waits there until it is upgraded, and its own commit may have dropped the key by then.

## What is left

A consumer without the rights can store no copy, and warns. It has nowhere else that the next owner can read, since an
offset's metadata holds 4 KB. A job that no consumer meets before retention ends is lost as any Kafka record is. So is a
job whose copy's key is lost after retention has removed it.

## Test

`aHeldJobOutlastsItsTopicsRetention` in `GuardedQueueIT` and `OffsetsIT`, `GuardedQueueIT.soDoesOneThatIsNotEncrypted`,
`OffsetsIT.soDoesAnUnguardedTopicsJobThatNeedsAHeldTicket`, and `SpareCopiesIT.plainJobsRunFromCopiesThatNobodyCanRead`.
`RetentionTest` runs the real consumer through seeded orders, with stand-ins for the broker, the guard and the copier.
The group's key has `RetentionTest.soItDoesWithoutAKeyRing`, and `SpareCopiesIT.aPlainJobOutlastsRetentionWithoutAKeyRing`
with the two tests after it. `SpareCopiesIT.aJobOutlastsRetentionWithoutTheRightsToCopyIt` is the expected failure.
