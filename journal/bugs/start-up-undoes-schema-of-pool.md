# `verify()` and the purger undid the pool's schema

## Who found it

A model tester, on the running programs of 0.5.0 (OU2).

## How it showed

With `schema` set and `autoCommit=false` in HikariCP, all of an application's committed rows went to `public`.

## Cause

HikariCP lends a new connection with its `SET search_path` uncommitted. The library borrowed it first, and rolled back.

## Fix

When the library borrows a connection whose transaction is open and has written nothing, it sets a savepoint. Each of
its own rollbacks goes back to that, and commits. A session that is closed unused does the same. `GuardedTable`'s retry,
which rolled back too, goes back to the savepoint, so it also keeps a `SET LOCAL`.

## Wrong turns

Committing at once, when the connection is borrowed, would end a tenant's `SET LOCAL`. A savepoint for every borrower
would make the application's `SET TRANSACTION` fail. My first version marked only the library's transactions, and the
test still failed: `Borrowed` first opens and closes a connection just to see whether it is the caller's.

## Test

`TenantsIT.aSchemaThatThePoolHasYetToCommitOutlastsTheLibrarysOwnUse`, which failed on 0.5.0's jars.

## Cost

Two more round trips for each call of a `GuardedTable` on a pool that lends open transactions, and none on other pools.
Not timed.
