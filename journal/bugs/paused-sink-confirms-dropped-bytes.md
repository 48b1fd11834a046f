# H35: a reset connection passed for a drained one

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A component was paused in `GuardedSocketStream.close()` until the watchdog had reset its socket. The call returned, and
270 of 300 records never arrived.

## Cause
A connection that had ended counted as having nothing left to send.

## Fix
The sink compares the acknowledged bytes with what was written. `close` now throws whoever ended the connection, and a
reset after the watchdog's timer ran out is reported as the guard's drop.

## Test
`SocketQueuesIT.streamWhoseConnectionIsResetWhileItClosesFails`, in which the peer makes the reset, failed with the jar
of 0.3.0. Its script then exited with 0.
