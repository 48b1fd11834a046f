# A `GuardedTable` stayed in the first tenant's schema

## Who found it

A model tester, on the running programs of 0.5.0 (OU3).

## How it showed

With a pool that sets each caller's schema, the second tenant read the first one's row and overwrote it.

## Cause

The table's name was qualified when it was opened.

## Fix

A name that the caller gave without a schema stays so, as in SQL. The server already checks at each use that the table
which it finds is protected. A `TablePurge` stays bound, since it runs on a thread that has no tenant.

## Test

`TenantsIT.aTableFollowsEachCallsTenantAsSqlDoes`, with `SET` and with `SET LOCAL`. Both failed on 0.5.0's jars.

## Cost

A program that opened one table for each tenant and used it under another search path must now qualify the name.
Refusing such calls would have cost a round trip for each.
