# M23: Kafka keeps a revoked record

## Who found it

A model that compared the manual with its promises.

## How it showed

A consumer without a guard read a record after its receipt.

## Cause

Kafka cannot hide one record.

## Fix

None is possible while topics hold plain values. `deleteRecords` removes every earlier record too, valid ones included.
Compaction works only on keyed, compacted topics, and never on the segment that is being written, so it cannot meet a
deadline of seconds. Encrypting under a key for each grant would work, but it needs a key service and a new format for
every topic.

## Test

`GuardedQueueIT.aRevokedRecordCannotBeReadFromItsTopic` is an expected failure.
