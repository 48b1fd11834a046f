# A parallel `LongStream` lost its unit's tickets

## Who found it

A model tester, on the running programs of 0.5.0 (G5).

## How it showed

Valid writes from its `forEach` were refused.

## Cause

Only two of the JDK's four pipelines were hooked.

## Fix

All four are.

## Test

`HandOffsIT.aUnitsParallelStreamOfAnyPrimitiveIsFollowed`, which failed on 0.5.0's jars.

## Cost

None.
