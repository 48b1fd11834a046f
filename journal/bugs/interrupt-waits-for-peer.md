# An interrupt waited for a socket's peer

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
On Java 25, the abort of a job that was reading a `SocketChannel` blocked the guard's timer for 30 s, and the next
revoke killed the process. `Future.cancel` hung as long.

## Cause
An interrupt closes the channel on the interrupter's thread, and the fix of socket-bytes-dropped-at-exit made a close
wait.

## Fix
A close that an interrupt makes does not wait. The bytes stay held, and the program's own `close` still waits for them.

## Test
`SocketQueuesIT.interruptThatClosesAChannelDoesNotWaitForThePeer`. Without the fix, that failed. The tester's script
then exited with 0.
