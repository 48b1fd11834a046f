# A TLS socket's close hid dropped bytes

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
An outage dropped 176 of 300 confirmed records while an `SSLSocket` was closing, and `close` returned.

## Cause
The JDK ignores any exception from the plain socket beneath.

## Fix
The guard keeps its exception, and throws it as the TLS socket's or its stream's `close` ends.

## Test
`SocketQueuesIT.tlsSocketThatGivesUpWaitingSaysSoAsItCloses`. Without the fix, that failed. The tester's script then
exited with 0.
