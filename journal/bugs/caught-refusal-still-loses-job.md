# A refusal that a part caught lost its job

## Who found it

An independent tester, a model, who ran a real service on the fixes for 0.4.0.

## How it showed

A listener worked inside `Work.begin` and logged its failures. A row that it had read was revoked, and the job was
committed undone. The same find showed [refusals that a task caught](refused-task-loses-its-job.md).

## Cause

The listener's own work did not have the row's ticket, so it did not count as refused.

## Fix

A part that ends refused spoils its listener's attempt.

## Test

`JobsIT.aJobWhosePartCatchesAnothersRefusalRunsAgain`. It was written with the fix, and the tester's script showed the
bug before it.
