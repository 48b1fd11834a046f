# Open: a store stays erased after a restore that its purger does not notice

## Who found it

A reader of the manual, a model.

## How it showed

It was not run. `docs/erasure.md` lists the restores that the purger misses, and the known issues did not.

## Cause

A statement stands until its store is reset, and such a restore changes nothing that the purger compares.
See [noticing a restore](../noticing-a-restore.md).

## Fix

None was tried, since it was found too late in the round. `erasure reset` voids the statement.

## Test

None.
