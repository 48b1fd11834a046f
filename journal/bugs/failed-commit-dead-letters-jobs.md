# A failed commit of offsets sent healthy jobs to the recoverer

## Who found it

An independent tester, a model, gave it as a lead. A fixer, also a model, reproduced it.

## How it showed

A batch that had succeeded acknowledged after its consumer had been dropped from the group, and was dead-lettered.

## Cause

Spring gives `CommitFailedException` to the error handler as the batch's failure. Pauses make it more likely.

## Fix

`Recovery` rewinds instead.

## Test

`JobsIT.aFailedCommitOfOffsetsIsNotTheJobsFailure`. It failed before the fix under both versions of Boot, and passes
now.
