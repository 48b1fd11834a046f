# A census takes a scoped proxy for one pool

## Who found it

A model tester of [an earlier fix](census-takes-router-for-pool.md), on a running service.

## How it showed

Each tenant had its own database, by a `HikariDataSource` bean with a scope. The census read only the calling thread's.
`keyring destroy` succeeded, and the other tenant's five live values were lost.

## Cause

The proxy is a subclass of the pool, so it has an address and no code of its own. The earlier fix looked only at
classes.

## Fix

`Routes` counts a source as unlisted if any of its layers is a proxy whose target can change. The census then fails
before any key is destroyed, and asks for each database. The manual now says that those must be beans, since the write
gate refused the tester's own.

## Test

`RoutesTest.soMayAProxyWhoseTargetCanChangeEvenBehindAnother`. `aProxyOfOnePoolHasOneDatabase` guards the other side.

## Cost

A pool in a scope that has only one database, such as a refresh scope, must now be named too.
