# An older topic takes readable jobs by default

## Who found it

A model that read the manual and the journal.

## How it showed

A producer sent plain jobs to any unmarked topic that had ever held a record, and only logged a warning.

## Cause

Such a topic may have consumers that cannot decrypt, and the default favoured them.

## Fix

The producer refuses such a job until the operator marks the topic or lists it in `fenceline.plain.topics`. Marking it
automatically would have been less code, but an older consumer can discard jobs that it cannot read.

## Test

`GuardedQueueIT.aTopicWithOlderRecordsIsEncryptedOnItsOperatorsWord` used to assert the plain send, and now asserts the
refusal first. Nine other tests relied on the default, and now list their topic. Five of them were overlooked until one
failed.

## Cost and what is left

It needs a step before the upgrade. Records that are already stored stay readable.
