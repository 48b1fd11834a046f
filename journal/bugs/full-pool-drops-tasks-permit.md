# A task that a full pool's handler queued had no permit

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
With a rejection handler that waits for room, 7 of a job's 100 tasks stored their record.

## Cause
The fix of otel-task-loses-permit took a rejected task's tickets back before the handler ran.

## Fix
That is done only for the JDK's own handlers. After any other, a task that is in the queue keeps its tickets. One that
is not was either dropped or is about to run, and keeps them until it is next given to a pool under other tickets.

## Test
`HandOffsIT.taskKeepsItsTicketsIfAHandlerQueuesItAndNotIfThatDropsIt`. Without the fix, that failed. The tester's script
then exited with 0.
