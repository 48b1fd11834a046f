# P9: a plain consumer dropped a live job for another's revoke

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

An input was revoked between a read and a write, and the job went to `Skipped.revoked` and was committed.

## Cause

`GuardedConsumer` took any final refusal for the job's own.

## Fix

It asks `Attempts`, as listeners do. The job runs again, and fails if the same ticket refuses it twice.

## Test

`GuardedQueueIT.aJobThatIsRefusedForAnothersTicketRunsAgainAndIsNeverDropped`. It failed without the fix, and passes
now. The tester's script, rerun, exits with 0.
