# Closing a socket that still has guarded bytes

## The problem

Without the guard, `close` returns at once, and the kernel goes on sending. With it, those bytes must be dropped when
the lease ends, since a revoke may have been missed. By then the job and the `close` had both returned, and nobody could
be told (H4).

## Options

Only the last was built.

- **Make the job wait for the acknowledgement.** Every small write would take a round trip, and up to 40 ms where the
  peer delays it.
- **Only log the drop.** The program still could not know what to send again.
- **Make every `close` wait without limit.** Event loops close sockets too. OkHttp ends a stuck write by closing its
  socket from a timer's thread. A client that has timed out would wait for TCP to give up, which takes about 15 minutes.
- **Make the program's own blocking `close` wait while the peer makes progress.**

## The choice

The hook runs after the JDK's `close`, outside its locks, and watches the guard's own copy of the descriptor. It does
not wait on a non-blocking channel, while a write is under way or after one has failed, or when one of the JDK's HTTP
clients or its server is the caller. In those cases a drop is only printed and counted.

It gives up after 30 s without progress, or after the socket's `SO_TIMEOUT`, which is the program's own measure of this
peer. It then throws, and leaves the bytes queued and covered. They may still arrive, so a program that sends them again
can repeat them.

Closing the guard first refuses new effects and aborts the open ones, and keeps renewing the lease for the queues alone.
It waits only for what was written before that moment, so an endless stream cannot hold it.

## What failed

Drops were at first printed by the thread that resets sockets. On an overloaded machine, `CrowdIT` printed 492 such lines
and its process was killed with 2,048 sockets to reset. That machine killed the crowd of 0.3.0 too, so the cause is not
proved, but a blocked standard error must not delay a reset. A thread of its own now prints them.

## What it costs

A program that closes a socket and only then reads the other end on the same thread now waits 30 s and fails, if it sent
more than the peer's buffer holds. Three of our own tests did that.
