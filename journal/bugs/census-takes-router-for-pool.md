# A census took a router for a pool

## Who found it

A model tester, on the running system.

## How it showed

A service kept a database for each tenant, behind a subclass of `DriverManagerDataSource` or of Hikari's pool. The census read
one database, the old key was destroyed, and the other tenant's letters never opened again.

## Cause

Whatever had a getter for a URL [was taken for one database](census-misses-routed-stores.md). A subclass inherits that getter,
and can still choose a database for each call.

## Fix

Only the code of Spring, the driver and the pools that Spring Boot knows is taken to have one address. A data source with
methods from elsewhere fails the census until the caller names its databases. Fetching a password is allowed, since that is the
usual reason for such a subclass. A list of the methods that can choose a database would have missed some.

## Test

`RoutesTest.soMayASubclassThatChoosesItsAddressOrItsConnections`, and `aPoolThatOnlyFetchesItsPasswordHasOneDatabase` for the
ordinary use.

## Cost and what is left

An application with another pool or subclass must pass its data source to `census(...)`. A JDBC driver or a proxy that chooses
the database behind one URL cannot be seen, so its databases are stores for the operator to list.
