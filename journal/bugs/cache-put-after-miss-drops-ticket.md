# A put after an unfilled miss passed on no ticket

## Who found it

An independent tester, a model, who ran a real service on the fixes for 0.4.0.

## How it showed

A job looked a note up, found none and created it with `@CachePut`. A summary that was made from a later hit lacked that
job's ticket, and was served after its receipt.

## Cause

The fix of P24 took any put by Spring after a miss for the fill of that miss.

## Fix

`CachedCall` follows each call of a cached method. Only that call can fill its miss, which is forgotten when it ends.

## Test

`JobsIT.aPutThatFollowsAnUnfilledMissPassesOnItsJobsTicket`. It was written with the fix, and the tester's script showed
the bug before it. That script now exits with 0.
