# A listener's own commit passed an unfinished job

## Who found it

An independent tester, a model, left it as a lead. A fixer, a model too, reproduced it.

## How it showed

A listener gave its job to a task and called `commitSync()`. The group's offset passed the job while the task was open,
so a refusal followed by a restart would have lost it. The same call also passed the later jobs of the poll, at which the
listener could then pause for a whole outage.

## Cause

Only commits that named their offsets were limited. Even those came too early, since a job's tasks hold its offset only
from the end of its call.

## Fix

`OwnCommits` keeps a listener's commits until its call has returned, and drops those of a refused attempt. A commit that
names no offsets, from a rebalance listener too, is given those of the jobs whose calls have returned. All then pass the
same limit as the container's.

## Test

`OffsetsIT.aListenersOwnCommitWaitsForItsTasks` and `andPassesNoLaterJobOfItsPoll` failed without the fix, under both
versions of Boot.

## Cost

A listener cannot catch the failure of its commit, which is logged. One that throws after its commit has not committed.
