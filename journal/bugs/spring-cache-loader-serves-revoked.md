# S2: a cache's loader served revoked rows

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

With a Caffeine `CacheLoader`, revoked rows were served 5 s after the receipt, even with no reader.

## Cause

A value with no tickets passed as one that needed none. Caches that were beans were not wrapped at all.

## Fix

Every value in a local cache is wrapped, and a bare one is a miss. Cache beans are wrapped too, and loaders are refused.

## Test

`ChartsIT.aValueThatReachedACacheWithoutTicketsIsAMiss`, and `WiringIT`, in its case `loader`. Both failed on 0.3.0, and
pass now under both versions of Boot. The tester's script, rerun under Boot 4, exits with 0.

## Cost

A new refusal. A cache bean must be injected as a `Cache`.
