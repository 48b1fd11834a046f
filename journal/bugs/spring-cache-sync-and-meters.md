# S14: a checked cache loaded many times, and had no meters

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

`sync = true` loaded once for each caller, and Actuator did not know the cache.

## Cause

The wrapper took no lock, and hid the type that Boot looks for.

## Fix

Callers wait for the first, and are then each checked as a hit. An eviction waits for a load too. Boot's registrar is
shown the cache inside.

## Test

`ChartsIT.callersThatMissTogetherLoadOnceAndAreEachChecked` and `aCheckedCacheHasItsMeters`. The first failed on 0.3.0,
and the second was not run there. Both pass now under both versions of Boot. The tester's script, rerun, exits with 0.
