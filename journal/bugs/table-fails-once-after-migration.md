# A `GuardedTable` failed once after a migration

## Who found it

A model tester, on 5f0d401b.

## How it showed

After a column was widened, the next `fetch` failed with `0A000`.

## Cause

[The repeat of a stale query](migration-fails-warm-query.md) covered a data source's statements, and not a table's.

## Fix

A table's query is repeated too, unless it is in the caller's transaction.

## Test

`MigrationsIT.aGuardedTablesQueryOutlastsAWiderColumn`, which failed without the fix.

## Cost

None but that repeat.
