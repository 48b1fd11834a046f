# Offsets stayed uncommitted when tasks acknowledged their jobs

## Who found it

An independent tester, a model, who saw 48 offsets left uncommitted after a run with revokes and outages. A fixer, a
model, then reproduced two causes. Which of them struck that run is not known.

## How it showed

Every valid job was done, but the group's lag did not reach zero. After a restart, finished jobs would run again.

## Cause

A task that was refused for its job's own revoke never acknowledged, and the skipped jobs behind it waited for that.

Under `MANUAL_IMMEDIATE`, Spring queues another thread's acknowledgement and commits its own thread's at once. A skipped
job is acknowledged on that thread, so the earlier, queued offset was committed after it.

## Fix

A job that is revoked in its task is acknowledged like a skipped one, after the call before it. A queued acknowledgement
never lowers the offset that the container last asked for. Any other lower commit is left alone.

A first version lost that acknowledgement whenever the guard had interrupted the task, since Spring's queue then refuses
it. The interrupt is now held back meanwhile, and the test's task waits for it.

A third cause was found later, by reading. An open call remembered only the newest skipped call behind it. That one
covers no other if it is of another partition, or is a kept job with a lower offset. Now only a covered call is
forgotten, which `AcknowledgmentsTest` shows.

## Test

`JobsIT.aJobThatIsRevokedInItsTaskIsAcknowledgedAfterThoseBeforeIt` and `aTasksAcknowledgementDoesNotTakeTheOffsetBack`
failed without the fix under both versions of Boot.
