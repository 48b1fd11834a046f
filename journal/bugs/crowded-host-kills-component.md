# The search for a child's descendants can outlast the abort

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
On a loaded host with thousands of processes, a component that was ending a child was killed at its deadline.

## Cause
A descendant can leave its session and close its descriptors, so the guard must look at every process before it closes
the permit.

## Fix
The component's death bought only two things: the kernel killed the child's known groups, and the watchdog looked for
the rest. When three quarters of an abort's time have gone, `GuardedProcess.handOver` now does both without dying. It
also resets the sockets of the child's tree, and closes the permit with an unknown outcome, so that receipts wait for
the deadline as they would after the kill. A cgroup or a PID namespace for each child would make the search needless,
but a component usually may create neither.

## Test
`SocketQueuesIT.searchForDescendantsThatOutlastsTheAbortEndsThemAndNotTheComponent`, whose child's descendants take for
ever to list. Without the fix, the component was killed. No real crowd of processes was run.
