# H1: jobs succeeded on a closed channel

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
After one job was revoked or cancelled, 1,000 later jobs on the same writer returned, and none of their records arrived.

## Cause
The guard's flush ran with the interrupt set, which closed the channel. It then took every "closed" exception to mean
that the closer had flushed.

## Fix
The flush holds the interrupt back and restores it. A closed output is harmless only if the buffer has lost nothing,
which a hook on the failing method decides. See [shared buffers](../shared-buffers.md).

## Test
`SharedBuffersIT.interruptedJobLeavesASharedChannelOpen`, `cancelledJobLeavesASharedFileOpenAndKeepsItsInterrupt` and
`everyJobFailsOnceTheChannelBeneathItsWriterIsClosed` failed with the jar of 0.3.0. Its script then exited with 0.

## Cost
An abort's interrupt waits while the guard flushes, so a flush that blocks in a library's stream holds the receipt until
shortly before the deadline.
