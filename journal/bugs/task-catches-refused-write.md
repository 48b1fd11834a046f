# A job was lost when its task caught the refusal of a write

## Who found it

A fixer, a model, who looked for [the lost task of a job with no tickets](ticketless-jobs-task-is-lost.md) elsewhere.

## How it showed

A listener's task read another grant's row, which was then revoked. Its write to a file was refused, and it logged the
exception. The offset was committed, and the job never ran again.

## Cause

The task's effect held only the job's tickets, so it was not aborted. The listener's own thread asks at its end whether
any ticket of its work is revoked, and a task did not. A refusal for want of a lease left no sign at all if it came from
the gate, or kept a `guard.run` from starting.

## Fix

Each task of a listener asks the same at its end. The gate and `guard.run` tell the current unit of work of a refusal
for want of a lease or of room.

## Test

`JobsIT.aJobRunsAgainIfItsTaskCatchesTheRefusalOfAWrite` failed without the fix under both versions of Boot.
`theTaskOfAJobWithNoTicketsIsWaitedForAndRunsAgain` covers the `guard.run` that cannot start.

## Cost

A job that catches such a refusal, and then succeeds by trying again, runs once more.
