# A send that lacked a lease was lost if a task made it

## Who found it

An independent tester, a model, who ran a real service on the fixes for 0.4.0.

## How it showed

In five pauses of the agent, 12, 7 and 4 of 607 committed jobs were never sent, by `pollBatch`, `poll` and a Spring
listener. Each had waited for a task that sent.

## Cause

`GuardedConsumer` saw refused sends only on its own thread. Under Spring the refusal went to a transaction that was part
of no other work.

## Fix

`CaughtRefusals` tells each handler that is running a job with one of the send's tickets. Telling every handler would let
one thread's lasting trouble repeat the others' jobs for ever. Under Spring [the task has a
work](tasks-send-lacks-what-it-read.md).

## Test

`GuardedQueueIT.aJobThatIgnoresARefusedSendRunsAgain`, whose two cases with a task failed before the fix.
`JobsIT.aJobWhoseTaskCatchesARefusedSendInATransactionRunsAgain` failed in one of four runs before it, since an abort
can come first and hide the bug. The tester's script exits with 0.
