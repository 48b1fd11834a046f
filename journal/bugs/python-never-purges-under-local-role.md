# Python started no purger for a role that it took only in transactions

## Who found it

A model tester of [the fix for several roles](python-purges-only-first-tenant.md).

## How it showed

A login that inherits nothing used `SET LOCAL ROLE`, and its revoked row stayed stored.

## Cause

The purger started only if the idle connection's own role had a table to purge.

## Fix

It also starts if a role that the login can take has one.

## Test

`PythonIT.soAreThoseOfEveryRoleThatTheLoginCanTake` now takes no role at all. It was not run without this fix, and the
tester's script showed the bug.

## Cost

A longer query every 30 s until a purger starts, which was not timed.
