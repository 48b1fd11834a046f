# Cached values from before a restore failed every request

## Who found it

An independent tester, a model.

## How it showed

After a restore, each hit of an older entry failed with 500, and the entry stayed. So did an older session's attribute.

## Cause

Each cache had its own idea of a dead entry, and these two did not expect another cluster's ticket.

## Fix

`Standing` decides for Spring's caches, sessions, the second-level cache and `GuardedCache`. A foreign entity in the
second-level cache fails one lookup and is evicted, as a revoked one is. That part has no test.

## Test

`CheckedCacheTest` failed with the starter of 0.5.0. The tester's script now holds. Only the script covers sessions.

## Cost

Each hit looks at its tickets three more times. That was not measured.
