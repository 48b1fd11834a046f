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

[Spare copies](../spare-copies.md) rescue encrypted jobs. They cannot rescue a plain one. Its copy would be readable held
data, and encrypting it first would mean reading held data, which `encrypt` refuses. Nor is a copy made while no consumer
runs, or by one that lacks the rights.

## Test

`aHeldJobOutlastsItsTopicsRetention` passes in `GuardedQueueIT` and `OffsetsIT`.
`GuardedQueueIT.soDoesOneThatIsNotEncrypted` is the expected failure.
