# H20: a write to a closed socket cut another connection

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A write to a closed socket reset the connection that had taken over its descriptor's number, which lost 172 of 200
confirmed records.

## Cause
The JDK leaves the number in a closed socket, and the hooks used it before the JDK checked for closure.

## Fix
The hooks find no descriptor beneath a closed socket. They copy the number first and look at the socket again
afterwards, so a close in between is caught too.

## Test
`SocketQueuesIT.writeToAClosedSocketLeavesTheNextOwnerOfItsNumberAlone` failed with the jar of 0.3.0. Its script then
exited with 0.
