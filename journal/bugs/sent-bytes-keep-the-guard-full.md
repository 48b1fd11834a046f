# Bytes that had arrived kept the guard full

## Who found it
A fixer, a model, in a run of `BareJdbcIT` on a busy machine.

## How it showed
A commit under 8,500 tickets was refused because other effects held too many open, though the program had none.

## Cause
The statement's bytes had kept a permit under the same tickets. It closes when a timer next looks at the socket, and the
commit had come first. That run left no log, so this is inferred from the test below.

## Fix
A full guard has its sockets looked at, and tries once more before it refuses.

## Test
`SocketQueuesIT.ticketsOfBytesThatHaveArrivedDoNotKeepTheGuardFull` failed without the fix.

## Cost
Each such refusal makes up to three system calls for each socket that has guarded bytes.
