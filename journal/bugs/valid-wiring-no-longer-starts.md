# A service with a routing data source no longer started

## Who found it

An independent tester, a model, who was asked to break the fix.

## How it showed

A JPA service whose `AbstractRoutingDataSource` has no default target failed at start-up. It had started with 0.5.0.

## Cause

The fix for cached entities listed the protected tables through Hibernate's own connection, when no tenant was chosen.
With a default target, it would have missed the other tenants' tables.

## Fix

`ProtectedTables` asks every guarded pool.

The tester's second find is open. A cached entity is refused if any word in its formula's subquery, even a column, is
named like a protected table.

## Test

`WiringIT` has the case `routed`, which passes. It was not run without the fix, and the tester's script was not run
again.

## Cost

An unguarded database's table now counts as protected if a guarded one has a namesake.
