# A tenant's table was not swept, and was stated erased

## Who found it

A tester, a model, on the programs of 0.6.0, with a Spring service that has a schema for each tenant.

## How it showed

The service's jobs call `setSchema` on pooled connections. The store was stated `erased` while one tenant had a revoked
row.

## Cause

The sweep listed the tables on one connection, which leaves the schema out of a name on its own path, and scanned them
on others.

## Fix

Each name has its schema. The count also runs on [one connection](../one-snapshot.md) now, but the purge does not.

## Test

`DatabaseErasureIT.aTenantsTableIsSweptWhicheverSchemaEachConnectionIsIn`.

## Cost

A statement's exceptions name a table with its schema.
