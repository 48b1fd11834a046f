# A component that is short of processor time is killed

## Who found it
A fixer, a model, who saw it in tests on a busy machine.

## How it showed
A component with thousands of effects open was killed at its deadline, although each obeyed its abort.

## Cause
Each effect must run to end, and the kill timer can be disarmed only when the last has.

## The limit
No fix is possible that keeps the deadline. An effect whose thread has not been scheduled may be just before its write,
so it is the case of [a paused worker](paused-worker-is-killed.md). The abort lead already grows with the number of open
effects, but no lead is enough for every share of the processor. A component that was only ending a child is
[no longer killed](crowded-host-kills-component.md), if its timer's thread gets to run.

The manual states this.

## Fix
A crowd was also killed with processors to spare, because renewals, aborts and resets waited in line behind its
workers, and because writers that failed together loaded the same classes one by one.
[Both are mended](../crowds-and-locks.md).

## Test
Three tests in `ContentionTest`, and `WatchdogLinkTest`, hold a lock while the guard's work must go on. All four failed
without the fix. `LimitsIT.componentThatGetsNoProcessorToEndItsEffectsIsKilled` gives 16,384 effects the idle share of
one busy processor, and asserts the kill. `starvedComponentThatWritesNothingLivesThroughARevoke` is the expected failure
for the same case. It would pass if the kill timer ran only during writes, which is a new design and was not tried.
