# A very large process cannot write to sockets

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
With more than about 20 GiB resident, every effect that writes to a socket is refused.

## Cause
Linux frees a killed process's memory before it closes its sockets, and the guard takes that time off the lease.

## Why it is open
The socket watchdog would reset the connection in time without that allowance, but it is a process, which can be frozen
or killed together with the component. Relying on it alone would trade a refusal for a leak.

A helper that shares the process's memory and none of its descriptors (`clone` with `CLONE_VM`) keeps that memory from
being freed, so the sockets close at once. A prototype in C tried that with 2 GiB of small pages and 41 threads, at a
load average of about 150. A peer saw the end this long after the kill, in eight runs each:

| | ms |
| --- | --- |
| The process alone is killed | 0.8 to 8.3 |
| The helper is killed with it | 600 to 1,501 |

So it fails in just the case that the watchdog does not cover: a container's kill takes the helper and the watchdog too.
The allowance has to stay.

The second row is 300 to 750 ms a GiB, far more than the 100 ms that the guard allows and that docs/safety.md assumes.
Children and workers [no longer depend on that](stuck-component-keeps-its-child.md). A socket does only if its host's
watchdog is lost at the same time.

## Test
`GuardCoreTest.processThatIsSlowToDieCanStillSend` is an expected failure.
