# H13: a record left under another job's ticket

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A record in a shared writer was flushed under the next permit, or by another thread. Its receipt completed while it was
in the send queue.

## Cause
The queue was held under whichever effect was current at the flush.

## Fix
A closing permit is current for its own flush, and a socket write is held under the tickets of everyone who has bytes in
the buffers above it. See [shared buffers](../shared-buffers.md).

## Test
`SocketQueuesIT.bytesThatTheNextPermitFindsInABufferStayUnderTheirOwnTicket` and
`bytesThatAnotherThreadFlushesStayUnderTheirOwnTicket` failed with the jar of 0.3.0. Its script then exited with 0.

## Cost
A flush takes a hold for each open job with bytes in the buffer.
