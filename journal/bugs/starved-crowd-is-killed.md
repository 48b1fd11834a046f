# A component that is short of processor time is killed

## Who found it
A fixer, a model, who saw it in tests on a busy machine.

## How it showed
A component with thousands of effects open was killed at its deadline, although each obeyed its abort.

## Cause
Each effect must run to end, and the kill timer can be disarmed only when the last has.

## Why it is open
No fix is possible that keeps the deadline. An effect whose thread has not been scheduled may be just before its write,
so it is the case of [a paused worker](paused-worker-is-killed.md). The abort lead already grows with the number of open
effects, but no lead is enough for every share of the processor. A component that was only ending a child is
[no longer killed](crowded-host-kills-component.md), if its timer's thread gets to run.

One case might be fixed, and no fix was tried. Three crowds at a time opened their effects on three cores of a busy machine,
and 5 of 15 ended by SIGKILL before all were open, with nothing revoked. In the last sample of each, the lease was live and
the guard's own thread was waiting for a monitor of `GuardCore`, once for 1.5 s in `extend`. Thousands of virtual threads
queue for the lane's monitor to begin their effects, and the renewal that would move the kill timer seems to wait behind
them. Letting only a few beginners queue there would change every permit's path, and there was no time to test that.

## Test
`CrowdIT.starvedComponentWhoseEffectsObeyTheirAbortsSurvives` is an expected failure. It gives 16,384 effects the
idle share of one busy processor.
