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
tester's script does not use the starter. When it was rerun it still got the row, and it can exit with 0 only because
the manual names MyBatis. That half is the known issue `mapper-cache-serves-revoked`, and
`ChartsIT.myBatisWithoutTheStarterServesNoRevokedRow` is its expected failure.
