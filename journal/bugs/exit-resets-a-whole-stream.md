# An exit ended a whole stream with a reset

## Who found it
CI, in `SocketQueuesIT.exitingWaitsForThePeer`, on a busy machine.

## How it showed
A sender exited with 0 and reported no drop. Its peer read a reset in place of the end, and so could not know that it
had everything. It did not show in 160 plain runs. With each `ioctl` of the sender delayed by 30 ms under `strace`, it
showed in 7 of 20, each time after all 200,000 bytes.

## Cause
The wait looked at the queue twice: once to release permits, and once to count what was left. If the last
acknowledgement came in between, the wait ended with a permit open. The process then died with a linger of 0 and the
watchdog's timer armed, and either of those resets the connection.

## Fix
The wait counts from the look that released the permits. A sink also restores its linger before it leaves the list for
which an exit waits. The same 20 runs then had no reset.

## Test
`SocketQueuesIT.waitThatSeesTheLastAcknowledgementLeavesTheSocketToEndInGoodOrder` forces the order, and failed without
the fix.
