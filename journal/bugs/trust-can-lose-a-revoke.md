# K3, no fix possible: `node trust` can lose a revoke

## Who found it

A reader of the journal and the manual of release 0.3.0, a model.

## How it showed

n1 and n3 accept a revoke while n2 is down. The power fails, n3 is gone, and n1's disk is put back from before the
revoke. `node trust` on n1 and n2 starts a log without it.

## Cause

Nothing that is running has any trace of the revoke.

## Fix

None is possible. Take a second run in which the power fails just after the copy was made, and nobody touches a disk. n1
and n2 have the same disks and the same empty memory in both, so the command does the same in both. Starting loses the
revoke in the first, and refusing in the second is what the log does without the command.

Asking the hosts was considered. Their tables are in memory, so the same power cut takes them, and a revoke is accepted
before any host has it. A host that did see it already refuses the log. Only a counter that cannot be rolled back would
tell the runs apart, and that is hardware or an outside service.

## Test

`RestartMarkTest.trustLosesNothingToADiskThatWasPutBack` is an expected failure.
