# The task of a job with no tickets was lost when it was refused

## Who found it

An independent tester, a model, who ran a real service on the fixes for 0.4.0.

## How it showed

A listener gave a deletion marker, or a record of an unguarded topic, to a JDK executor. In an outage the task was
refused, the offset was committed, and the row was never deleted. With no fault, `deleteById` in that task always failed.

## Cause

A job with no tickets is no effect, and only an effect's tasks were run as part of their listener's work.

## Fix

Every task of a listener is now work of its own, holds the offset, and reports its refusal. The listener then pauses at
that job until there is a lease, since the job itself needs none and would otherwise run over and over.

## Test

`JobsIT.theTaskOfAJobWithNoTicketsIsWaitedForAndRunsAgain` failed without the fix under both versions of Boot.
