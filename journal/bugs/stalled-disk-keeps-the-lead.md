# L2: a leader that is blocked in a read keeps the lead

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

No node accepted a revoke for the whole stall, and the leader was `healthy`.

## Cause

Only syncs were timed, and a blocked core thread proposes nothing to sync.

## Fix

A core thread that has not stepped for 600 ms, and has used under a hundredth of a processor, counts as a stalled disk.
Time alone would depose a leader that is applying a heavy request on a busy machine. The first version asked for no
processor time at all, and the tester's script still showed the bug, since its stalled read polls.

## Test

`CoreThreadTest`, and `FailoverTest.aLeaderWhoseReplicaIsBlockedHandsOver`. They need the new interfaces, and so were
not run without the fix. The tester's script now exits with 0.
