# A very large process cannot write to sockets

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
With more than about 20 GiB resident, every effect that writes to a socket is refused.

## Cause
Linux frees a killed process's memory before it closes its sockets, and the guard takes that time off the lease.

## Why it is open
The socket watchdog would reset the connection in time without that allowance, but it is a process, which can be frozen
or killed together with the component. Relying on it alone would trade a refusal for a leak, so that was not built.

## Test
`GuardCoreTest.processThatIsSlowToDieCanStillSend` is an expected failure.
