# SC5, the rest: any client could keep all of a sidecar's sessions

## Who found it

A model tester, with the Go client. The first fix bounded only that client.

## How it showed

A process that had opened 1,024 sessions kept them, and every other worker was refused.

## Cause

The sidecar never took a session back.

## Fix

When all are open, it ends an idle one of the process that has the most, if that has at least two more than the
newcomer. An idle session has no permit, so its end kills nothing. I took it that the Go client
passes over ended sessions, [which was wrong](go-worker-keeps-ended-session.md).

## Wrong turns

At first any session between two writes counted as idle. A tester's busy Go worker then had 19% of its writes refused, as
it lost sessions and could open no new ones. Sparing those that were used within 2 s still left 10%. The Go client now
waits for one of its own sessions when the sidecar is full, and none of 34,338 writes was refused. Only that script shows
this part.

## Test

`SessionsIT.aClientThatHasTakenEverySessionLocksNoOtherOut`.

## Cost

A client of your own must open a new session when it finds one closed, as it must after a restart.
