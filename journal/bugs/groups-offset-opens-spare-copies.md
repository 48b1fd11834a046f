# A group's offset opens its spare copies

## Who found it

A model that checked the [copies without a ring](retention-removes-kept-job.md#without-a-ring) against the promises. It is open.

## How it shows

Someone who may describe a group that has no ring, and read its copies, opens them with no guard and no right on the jobs'
topic. That works after a job's revoke and after its retention, until the group has passed the job and the copy is deleted.

## Cause

The brokers hold both the key and the copies. That weakens a promise: release 0.5.0 never copied a plain job, and the manual
later said that no copy is readable. The promises about encrypted values stand, since only records that were readable in their
topic get such a key. No copy is made after a receipt, and no guarded consumer runs a revoked one.

## Why it is open

The next owner must open the copies, and owners without a ring share nothing but the brokers. Undoing the change would bring
back the loss of every such job whose hold outlasts its retention, which we judged worse. A ring avoids both.

## Test

`RetentionTest.nothingThatTheBrokersHoldOpensACopy` is the expected failure.
