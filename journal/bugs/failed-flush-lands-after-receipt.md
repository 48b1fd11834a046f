# H15: bytes of a failed flush left later

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
The disk was full for a moment, and a job failed. A later `close`, or another job, wrote its record after its receipt.

## Cause
The guard forgot a buffer whose flush had failed, and the buffer kept the bytes.

## Fix
The guard empties such a buffer under its own lock, and fails the other jobs that had bytes in it. The output stays
open.

## Test
`SharedBuffersIT.bytesOfAFailedFlushDoNotLeaveAfterTheReceipt` failed with the jar of 0.3.0. Its script then exited with
0.
