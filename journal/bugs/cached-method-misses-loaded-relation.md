# A cached result lacked the ticket of a relation that was already loaded

## Who found it

An independent tester, a model, who ran a real service on the fixes for 0.4.0.

## How it showed

A cached method followed an association to a row that its request had loaded before. A summary that was made from a hit
outlived that row's grant.

## Cause

The fix of P24 passes on only what was read since the miss, and Hibernate follows such an association with no event.

## Fix

All that can be reached from the entities which the method read counts as a possible source.

## Test

`ChartsIT.aCachedResultMayHoldARelationThatItsWorkHadLoaded`. It was written with the fix, and the tester's script
showed the bug before it. That script now exits with 0.

## Cost

A new refusal, and a walk of the persistence context at each fill.
