# H30: a unit's refused write left no trace

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A unit of work printed a line during an outage. The line was lost, and nothing was reported.

## Cause
The gate recorded only writes that had no tickets.

## Fix
It reports each destination and reason once. If a printer is about to swallow the refusal, the unit's `abortedBy` gets
it. `Gate.refusals()` still counts only writes with no permit, and the guard's own count of refusals has these.

## Test
`SharedBuffersIT.unitHearsOfARefusalThatItsPrinterSwallowed` failed with the jar of 0.3.0. Its script then exited with
0.
