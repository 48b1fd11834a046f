# The search for a child's descendants can outlast the abort

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
On a loaded host with thousands of processes, a component that was ending a child was killed at its deadline.

## Cause
A descendant can leave its session and close its descriptors, so the guard must look at every process before it closes
the permit.

## Why it is open
No fix was built. A cgroup or a PID namespace for each child would make the search needless, but a component usually may
create neither. To close the permit before the search has ended would let a descendant write after the receipt.

## Test
None. Nothing can hold up a read of `/proc`, so the order cannot be forced, and a crowd that is large enough would cause
the same kill in the tests that run beside it.
