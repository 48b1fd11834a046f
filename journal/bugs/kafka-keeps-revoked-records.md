# M23: Kafka keeps a revoked record

## Who found it

A model that compared the manual with its promises.

## How it showed

A consumer without a guard read a record after its receipt.

## Cause

Kafka cannot hide one record.

## Fix

Values and headers are now [encrypted](../encrypted-values.md). No fix is possible while topics hold plain values. Kafka has two ways to remove a record, and both were tried on a real
broker.

`deleteRecords` removes every earlier record too. Removing the 51st of 100 records took 50 of the 99 valid ones with it.

Compaction needs a keyed, compacted topic, and takes all of a key's records, whatever their grants. With the topic's
segment time and compaction lag at 100 ms, and a filler record every 200 ms, a value stayed readable for 11.1, 15.4 and
14.5 s after its deletion marker. The broker's cleaner sleeps for 15 s by default, and has no deadline at any setting.
Someone would also have to find the record first, since no index leads from a grant to its records.

Encryption was first dismissed, on the ground that a consumer without keys reads nothing, which the topic's access list
achieves already. That overlooked the broker's disks, backups, mirrors and administrators, and that nothing makes an
operator set such a list. Record keys stay readable, and so do older topics until they are marked.

## Test

`GuardedQueueIT.aRevokedRecordCannotBeReadFromItsTopic` was an expected failure, and passes unchanged. The test after it
also searches the broker's segment.
