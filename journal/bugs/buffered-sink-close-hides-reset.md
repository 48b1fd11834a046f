# A buffered socket sink's close hid a reset

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
The peer went away without most of 300 kB, and the `close` of a `GuardedSocketStream` beneath a buffer returned.

## Cause
The hooks hold such bytes, and the stream asked only its own, empty, sink.

## Fix
After the socket's `close` has waited, the stream asks the kernel whether the peer acknowledged everything.

## Test
`SocketQueuesIT.bufferedStreamWhoseConnectionIsResetWhileItClosesFails`. Without the fix, that failed. The tester's
script then exited with 0.
