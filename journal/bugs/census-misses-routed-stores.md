# A census of encrypted columns misses schemas and databases

## Who found it

A fixer, a model, by reading the code. No tester has shown it on the running system.

## How it showed

A value in a schema that only a `search_path` chooses was not counted, so its key could be destroyed. The same went for
a database that a router makes on demand.

## Cause

The census read the table's bare name through each data source that it could find, and took those for all.

## Fix

It asks each database's catalog for every table of that name with those columns, and counts each once. A table that no
connection may read fails the census. So does a data source that may lead to more than it lists: a router that
overrides how a target is found, or anything else that has no URL. The caller then names the databases.

Failing at the first table that may not be read was the first idea. It would have refused the ordinary layout in which
each target's role reads only its own schema.

## Test

`KeyRotationIT.aCensusCountsASchemaThatOnlyASearchPathChooses` and `RoutesTest`.

## Cost and what is left

Another application's table with the same name and columns, in the same database, fails the census until it may be
read. A database that the application does not lead to at all is still a store for the operator to list.
