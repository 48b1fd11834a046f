# A group's offset opens its spare copies

## Who found it

A model that checked the [copies without a ring](retention-removes-kept-job.md#without-a-ring) against the promises.

## How it showed

Someone who could describe a group that had no ring, and read its copies, opened them with no guard and no right on the jobs'
topic. That worked after a job's revoke and after its retention, until the group had passed the job. No release had the bug.

## Cause

The brokers held both the key and the copies. That weakened a promise: release 0.5.0 never copied a plain job, and the manual
later said that no copy is readable.

## Fix

The group's key is gone, so a consumer without a ring again copies no plain job, and warns. No key could have served. The next
owner must open the copies, owners without a ring share only the brokers and the log, and keys never pass through the log.

## Test

`SpareCopiesIT.aGroupWithoutAKeyRingCopiesNoPlainJob`.

## Cost

Without a ring, a plain job [is lost again](retention-removes-kept-job.md) if its hold outlasts its retention, as in every
release. A ring avoids both faults.
