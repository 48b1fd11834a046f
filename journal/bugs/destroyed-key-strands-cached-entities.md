# Cached entities cannot be read after a rotation

## Who found it

A model that tested the running system.

## How it showed

After the manual's five steps, every read and change of an entity in Hibernate's second-level cache failed, though its
row had the new key.

## Cause

`rewrite` works in SQL, so caches kept the old bytes.

## Fix

A value whose key is not in the ring is read again from its row, and its entity is evicted. Evicting in `rewrite` was
rejected, since it reaches only one instance's cache. The query uses the thread's own connection, because all of a
pool's threads may meet such values at once.

## Test

`KeyRotationIT.anEntityThatWasCachedWithTheOldKeyIsReadAndChanged`. On the starter of 0.5.0, that class already fails in
its shared set-up, so this method was not seen to fail by itself. The tester's script fails without the fix and holds
with it.

## Cost and what is left

Each such read costs a query. A detached entity gets the row's present text, which may be newer than its other fields.
