# SC5, the rest: any client could keep all of a sidecar's sessions

## Who found it

A model tester, with the Go client. The first fix bounded only that client.

## How it showed

A process that had opened 1,024 sessions kept them, and every other worker was refused.

## Cause

The sidecar never took a session back.

## Fix

When all are open, it ends an idle one of the process that has the most, if that has at least two more than the
newcomer. An idle session has no permit, so its end kills nothing. The Go client already passes over ended sessions.

## Test

`SessionsIT.aClientThatHasTakenEverySessionLocksNoOtherOut`.

## Cost

A client of your own must open a new session when it finds one closed, as it must after a restart.
