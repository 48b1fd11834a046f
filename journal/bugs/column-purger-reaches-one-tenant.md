# The purger of encrypted columns reaches one tenant

## Who found it

A fixer, a model, by reading the code. No tester has shown it on the running system.

## How it showed

Revoked values stayed in every target and schema but the default one. They did not open, but they kept their key from
being destroyed.

## Cause

The purger's thread has no tenant, so the router gave it the default.

## Fix

It is narrowed. The purger sweeps each schema of each target, as [the census](census-misses-routed-stores.md) does, and
of each guarded pool if the targets cannot be listed. It leaves replicas out, and one failure does not end the sweep.

## Test

`KeyRotationIT.revokedValuesArePurgedFromEveryTargetAndSchema`. The expected failure is
`andFromOneThatNeedsAnotherRole`.

## Cost and what is left

Each sweep has one more query for each column and pool, which was not timed. It is open for a table that needs `SET
ROLE`, and for a database that has no pool yet. The purger could take on every role that its user may, but it would
then use rights that the application gives only to a tenant's requests. That was not built.
