# A revoke damaged a gzip stream that jobs shared over a socket

## Who found it
An independent tester, a model, who saw it twice under load. A fixer, a model, made it repeat.

## How it showed
After one job's revoke, every later job on the stream failed. In a run of 144 revokes over 48 stacks of streams, one
revoke reset the connection, although its peer was reading.

## Cause
Two checks refused the revoked job beneath the buffers, which had already let its bytes in. One reset the socket at any
write that came half the abort lead after the revoke, even a flush. The other gave up waiting for the host's socket
watchdog, which a process must reach before its first write to a socket, as soon as the ticket was revoked.

## Fix
Beneath one of the JDK's buffers, an aborted effect's bytes pass under its own open permit, as they do to a file. The
buffer refuses the next write. The reset still comes if the peer does not take them in 50 ms, or when the kill is near.
The wait for the watchdog goes on until 1.5 s before the deadline.

## Test
`SocketQueuesIT.lateFlushOfARevokedJobLeavesASharedConnectionToTheOthers`, which failed with either cause left in. The
run of 144 revokes then had no failure, once.

## Cost
A single write that outlasts the abort, or a watchdog that is down, holds the receipt for longer, within its bound.
