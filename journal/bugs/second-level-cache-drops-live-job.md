# P16: revoked entities in the second-level cache dropped a live job

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A job that looked up two cached entities of one revoked grant was logged as revoked and committed.

## Cause

Each refusal evicts one entity, and a job that was refused twice for a ticket was dropped.

## Fix

A job is skipped only for its own tickets, and an attempt that follows a refusal does not read that cache.

## Test

`JobsIT.aJobThatMeetsRevokedEntitiesInTheCacheStillRuns`. It failed on 0.3.0 under both versions of Boot, and passes
now. The tester's script, rerun, exits with 0.
