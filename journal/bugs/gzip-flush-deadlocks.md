# The guard's flush deadlocked with a program's own lock

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
Threads took turns at a gzip stream by locking the `BufferedOutputStream` beneath it. They deadlocked within a few jobs,
and the next revoke killed the process.

## Cause
The flush locks the upper stream and then the lower, and the program does the reverse. A writer over such a stream had
the same fault.

## Fix
The guard notes which of the lower streams a job had locked when it wrote, and its flush takes those first. A queue of
compressed bytes was ruled out: the next job must wait for the write that is under way, or repeat it.

## Test
`ChainedStreamsIT.jobsMayTakeTurnsByLockingAStreamBeneathTheirs`, which forces the order. Without the fix, that failed.
The tester's script then exited with 0.
