# Closing the guard during a job dropped others' bytes

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
One job had a byte in a shared buffer when the guard was closed. The connection was reset at once, and 172 of 300
confirmed records were lost.

## Cause
A closed guard gave that job's last flush no permit. It used the job's own, whose abort reset the socket.

## Fix
While it closes, the guard still gives permits for the bytes of effects that are open. A job that goes on writing for
half the abort lead still has its connection reset, which is printed and counted.

## Test
`SocketQueuesIT.closingTheGuardDuringAJobKeepsTheBytesOfThoseThatReturned`. Without the fix, that failed. The tester's
script then exited with 0.
