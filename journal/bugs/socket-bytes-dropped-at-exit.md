# H4: confirmed bytes were dropped from a closed socket

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
With a busy reader, about 172 of 300 confirmed records never arrived after `guard.close()`, an exit or an outage, and
nothing said so.

## Cause
The bytes' permit outlived the job and the socket's `close`. Its abort reset the connection, with nobody left to tell.

## Fix
Closing a blocking socket, closing the guard and exiting wait for the peer. A drop is printed and counted, and fails the
`close`. See [closing sockets](../closing-sockets.md).

## Test
Five tests of `SocketQueuesIT`, from `closingASocketWaitsForItsPeer` to `exitingWaitsForThePeer`, failed with the jar of
0.3.0. Its script then exited with 0.

## Cost
These calls can now wait, for up to 30 s without progress.
