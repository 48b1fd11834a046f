# S2: MyBatis's cache served revoked rows

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A mapper with `@CacheNamespace` returned a row after its receipt.

## Cause

A hit runs no statement.

## Fix

The starter refuses such a mapper at start-up. Without the starter, the guard hooks `MappedStatement.isUseCache`, which
MyBatis asks before it reads or fills the cache, and answers no. The program then gives the same rows as one without a
cache. Refusing the query would have stopped programs that work.

## Test

`WiringIT`, in its case `mybatis`, and `ChartsIT.myBatisWithoutTheStarterServesNoRevokedRow`, which was the expected
failure of `mapper-cache-serves-revoked`.

## Cost

Without the starter, a mapper's cache is off even if it holds no patient's data. A guard that is opened
`withoutInterception()` has no hook.
