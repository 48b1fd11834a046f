# A batch was done although another patient's revoke had refused its sends

## Who found it

An independent tester, a model, gave it as a lead. A fixer, also a model, reproduced it.

## How it showed

A handler of `pollBatch` sent through `asProducer()` under all of its jobs' tickets, and did not look at the futures.
One patient was revoked. No job was sent, and all were committed.

## Cause

The consumer was told only of sends that [lacked a lease](ignored-send-loses-plain-job.md).

## Fix

It is told of revokes too, and runs the jobs again once for each revoked ticket. A handler that passes over the same
ticket a second time is done, or it would block its partition.

## Test

`GuardedQueueIT.aBatchThatIgnoresASendWhichAnothersRevokeRefusedRunsAgain`, which failed before the fix.
`aJobThatAlwaysPassesOverARefusedSendIsDone` checks the other side.
