# A listener's task that was refused lost its job

## Who found it

A fixer, a model, who listed it as a known issue for an outage. An independent tester, a model, then showed it for
another's revoke, and for a task that catches the refusal.

## How it showed

A listener left its job to an `@Async` method, a future or an executor. The lease ended, or another patient of the batch
was revoked, and the task was aborted. The offset was committed all the same. The tester lost 10 of 10 valid jobs of a
batch.

## Cause

Only a task that was given to `execute` ran again, and only for a lost lease that it let out as an exception.

## Fix

The guard tells the listener's work of every task that was refused or aborted, and `Redeliveries` takes the partition
back to that job. It takes the group's offset back too, and ignores acknowledgements from the pass that it gave up.

Running the task again in place was designed first and dropped. The task may hold revoked data or used objects, and
Spring's invocation skips its inner advice the second time. Making the listener wait for its tasks would end the pattern
in which a worker acknowledges.

A job was then still lost [if its partition moved or the service stopped](moved-partition-loses-refused-task.md). Its
offset is now held until its tasks have ended, in place of being taken back.

## Test

`JobsIT.anAsyncMethodThatAListenerCallsOutlivesAnOutage`, which was an expected failure, and
`anothersRevokeThatStopsATaskLosesNoValidJob`, whose cases the tester's script showed before the fix. A tester who read
the fix saw that a second refusal, during the fetch for the first, could lose its way back. That has
[a test of its own](later-seek-overtakes-earlier.md).

## Cost

The jobs behind the refused one run again.
