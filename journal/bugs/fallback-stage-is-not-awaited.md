# The offset passed a job whose fallback stage was queued

## Who found it

An independent tester, a model, who tried over 50 ways to hand a job on.

## How it showed

A listener left its job to `exceptionallyAsync`, or to a stage made with `HandOff.function`. The offset was committed
while that stage waited for its pool, and a kill lost the job.

## Cause

Neither function need ever be called, so neither held the offset until it had started.

## Fix

Each holds the offset from when it is made a stage. A fallback lets go when its source completes normally.

## Test

`JobsIT.anOffsetWaitsForAStageThatIsStillQueued` failed without the fix under both versions of Boot.
`anOffsetWaitsForEachKindOfTaskAndNoLonger` shows that a fallback which is not needed holds nothing.
