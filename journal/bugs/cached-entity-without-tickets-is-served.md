# A cached entity that did not map its tickets outlived a revoke

## Who found it

An independent tester, a model.

## How it showed

A read-only entity over a protected table was in the second-level cache. It was served after the receipt, even with no
reader.

## Cause

The check at start-up asked whether the entity maps tickets, and not whether its table has them.

## Fix

`ProtectedTables` asks PostgreSQL for the relations with tickets, the application's functions, and the views that lead
to either. A cached entity that names one of them must be a `GuardedEntity`.

## Test

`WiringIT` has the cases `Brief` and `Selected`, and failed with the starter of 0.5.0. The tester's script now holds.

## Cost

Start-up makes one more query. Names are compared without their schemas, so that tenants count, and a plain table with a
protected namesake cannot be cached. A table that is protected while the service runs is not seen until it restarts.
