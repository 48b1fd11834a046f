# A step back hid a later step ahead from a rebooted leader

## Who found it

A model tester, on the running programs.

## How it showed

The clocks stepped two minutes back. Within that day the log was stopped, the clocks stepped an hour ahead, and two nodes
rebooted. The third noticed the step, but a rebooted leader revoked a grant that had half an hour left.

## Cause

A rebooted leader [doubted the log's silence](jump-that-a-follower-saw-revokes-early.md) only if no step back was logged.

## Fix

It now does so whenever the silence is longer than the step back. Until it has heard the members, it holds ends by the
time before the step back, and revokes them only by the time without the silence. If they then show no larger step
ahead, the step back stays in doubt for the rest of its day.

A step ahead that is no larger than the step back counts as its mending, as it does on running nodes.
[A later fix](one-slow-clock-cancels-step-back.md) keeps both steps in doubt if a member shows one ahead.

## Test

`WrongClocksTest.aStepBackHidesNoLaterStepAheadFromARebootedLeader` failed without the fix.
`aLongSilenceHidesNoStepBackAndDoesNotProlongItsDay` checks what the fix must keep.

## Cost

If the lead moves while a member is unheard, the step back's day can begin anew. Not timed.
