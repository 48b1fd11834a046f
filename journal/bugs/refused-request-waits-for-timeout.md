# OkHttp waited for the answer to a refused request

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
After the gate had refused a unit of work's request, OkHttp read from the socket until its timeout.

## Cause
It reads in case the server has answered early. A refusal for a revoke leaves the socket open, as others may share it.

## Fix
The same unit's next read of that socket, on that thread, throws the refusal, unless the thread has written there since.

## Test
`GateIT.clientWhoseRequestIsRefusedDoesNotWaitForAnAnswer` was an expected failure.
`socketThatRefusedOneUnitsRequestStillGivesAnotherItsAnswer` checks the other side.
