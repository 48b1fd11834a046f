# A detached partition was never purged

## Who found it

A model tester, on the running programs of 0.5.0 (OU5).

## How it showed

Components have rights on a partitioned table and none on its partitions. After a migration detached one, its revoked
rows stayed, and `verify()` passed.

## Cause

Only the tables that the caller may use were checked for a purger.

## Fix

A migration now fails, with the remedy, if it detaches a partition that has rows and that no component may use.
`verify()` fails for any such table, which covers a detach outside a migration.

## Wrong turns

Giving the partition its parent's grants would purge it with no step, but would grant rights that the owner never gave.

I assumed that a partition which is detached outside a migration stays protected. It loses its row triggers, and so passed
for a table of an old release, which `protect` then marked as never to be purged by default. Its policy now tells them apart.

## What the fix broke

A table whose component reaches it by `SET ROLE` counted as abandoned, and kept all other components from starting. A model
tester found that. Every role that a component can take now counts.

## Test

`PurgeIT.aPartitionThatNoComponentCouldPurgeIsNotDetachedInSilence`, which failed on 0.5.0's jars.

## Cost

A migration that detaches needs one more statement. An abandoned table stops every component's start until its owner
decides.
