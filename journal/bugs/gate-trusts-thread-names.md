# M39: the gate trusted a thread's name

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
Netty wrote with no permit on an application's thread that was named `fenceline-mine`.

## Cause
The gate knew Fenceline's own event loops by the start of their names.

## Fix
Those loops add themselves to `OwnThreads` as they start, and the gate asks that.

## Test
`GateIT.nettyNeedsAPermitWhateverItsThreadsAreCalled` was an expected failure.
