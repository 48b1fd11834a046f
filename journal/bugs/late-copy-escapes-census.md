# A spare copy can come after the census that missed its job

## Who found it

A model tester, by reading. It is open.

## How it shows

A copier reads an encrypted job, and is paused. Retention removes the job, and a census finds nothing under its retired key.
The copier then stores the copy, and the key can still be destroyed. By reading, the partition then waits at that copy until
its offset is moved. The job had already been [removed before it had a copy](retention-removes-kept-job.md).

## Cause

`CopyCipher.mayBeStored` asks for a key's grant only if the copier sealed the record itself. An encrypted job is copied under
whatever key it has. The same goes for a copy that is moved to the topic for records that are set aside.

## Why it is open

Refusing a copy under a retired key would lose each older job whose hold outlasts its retention, which is worse. The copier
should instead confirm, within the copy's deadline, that the original is still there, and the census should wait that long
between the topic and the copies. That takes a read for each attempt, since compaction leaves no other sign. There was no time
to try it.

## Test

`SpareCopiesIT.noCopyComesAfterACensusThatMissedItsJob` is the expected failure.
