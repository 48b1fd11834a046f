# P12b: slow downloads made a listener discard its jobs

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

Four slow readers of 4,096 patients each used up the guard's tickets, and 3 of 3 jobs were discarded.

## Cause

As for [P12](big-batches-discard-valid-jobs.md).

## Fix

The job waits for room, and large responses can no longer take all of it ([S8](pages-starve-others.md)).

## Test

`JobsIT.aFullGuardMakesAJobWait`. It failed on 0.3.0 under both versions of Boot, and passes now. The tester's script
waits for a fourth download to begin, which now gets 503, so it cannot run as it is written, and exits with 2. A copy
that accepts the 503 exits with 0.

## The finder's script
It stopped running after the fix, because it waits for a fourth download to begin, and that reader now gets 503. With
that answer accepted in its set-up and its check unchanged, all 3 jobs ran.
