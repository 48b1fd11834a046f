# S2: MyBatis's cache served revoked rows

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A mapper with `@CacheNamespace` returned a row after its receipt.

## Cause

A hit runs no statement.

## Fix

The starter refuses such a mapper at start-up. Without the starter nothing of ours is on the path of a hit, so the
manual forbids the cache, as it does any other that it cannot see.

## Test

`WiringIT`, in its case `mybatis`. The service started on 0.3.0, and is refused now under both versions of Boot. The
tester's script was not rerun. It does not use the starter, so it would still get the row.
