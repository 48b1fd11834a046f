# H19: the guard's flush corrupted a shared archive

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
With no fault and no revoke, four threads added entries to one zip or gzip stream under their own lock. Up to 314
entries were corrupt.

## Cause
The guard drained the deflater after the program had let go of its lock, and held only the stream's monitor, which
`closeEntry`, `finish` and `flush` do not take.

## Fix
Each deflater that an effect writes to gets a lock, which all those methods and the drain take. It also records whose
bytes it has, so a pooled one is not drained into an earlier stream. See [shared buffers](../shared-buffers.md).

## Test
Five of the six tests of `SameBytesIT`, and `SharedBuffersIT.pooledDeflaterIsNotEmptiedIntoAStreamThatHasFinished`,
failed with the jar of 0.3.0. Its script then exited with 0.

## Cost
Each call of a compressed stream looks up that lock.
