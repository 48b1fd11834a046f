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

If a pool may not change a table, the purger takes on a role that may, for one transaction at a time. That had first been
rejected, as a use of rights that are meant for a tenant's requests. But the pool's user has them already, and the purger
only sets to null what is revoked. It takes no superuser's role, and none that a policy binds.

## Test

`KeyRotationIT.revokedValuesArePurgedFromEveryTargetAndSchema`. `andFromOneThatNeedsAnotherRole` was an
expected failure, and `evenIfAPolicyBindsThatRole` is one.

## Cost and what is left

Each sweep has one more query for each column and pool, which was not timed. It is open for a database that has
no pool yet, which nothing names, and for a table of which each role sees only some rows.
