# Retention removes a job that waits for a lift

## Who found it

The author of [kept jobs](../kept-jobs.md), a model. It is open.

## How it shows

A hold outlasts the topic's retention, and the job never runs. The consumer logs the offsets, and loses no other job.

## Cause

A kept job's only copy is in its topic. A broker removes segments by age and size, whatever a group has committed.

## Designs

These were weighed on paper, and none was built.

| Design | Obstacles |
| --- | --- |
| Refuse topics whose retention is finite | It refuses nearly every topic. Revoked records would stay for good, so no key could be destroyed. |
| The consumer raises the retention while it keeps a job | It needs `AlterConfigs`, with which it could also remove the timestamp rule that holds a send's deadline. Settings have no compare-and-set, so groups cannot agree on when to lower it. One hold keeps every patient's records, and can fill the brokers' disks. |
| One operator's process does that, from all groups' metadata | It mends the rights and the race, but not the disks. It is one more service, and a job is lost while it is down. |
| Copy the record to the consumer's disk | The partition's next owner is on another host. |
| Copy the record, encrypted, to a compacted topic of the group's | See below. |

Only a copy survives compaction and `deleteRecords`, so the last is the one to build. It needs five things.

1. A hold promises that its data is not copied, so no permit covers this write, and it can land after a later revoke's
   receipt. The promise and the receipts must first allow ciphertext to move, as it does between replicas.
2. A plain topic's job must be encrypted first, by a consumer that may have no ring, although `encrypt` refuses a held
   ticket. `Backlog` keeps no bytes, so a second consumer must fetch them.
3. The copy must be stored before the offset passes the job, and be deleted after its run or revoke. A new owner must
   read the copies before its partition, to keep each key's order. `kept.pml` needs those steps.
4. Consumers need the rights to create and write, and a move to a mirror must take the copies along.
5. The new topic is a store that `keyring destroy` must count.

Copying only jobs that have used half of their retention would leave short holds as they are.

## Test

`GuardedQueueIT.aHeldJobOutlastsItsTopicsRetention` is the expected failure.
