# A cancelled grant was still sent

## Who found it

A tester, a model, who read [the fix of late grants](late-grant-closes-newer-hold.md). `BuffersTest` showed it too.

## How it showed

A grant was cancelled during an outage, and the client sent it once a node answered. No release had this bug.

## Cause

That fix put a stage between the caller's future and the request, and cancelling does not pass through a stage. It was
merged before `BuffersTest` had been run.

## Fix

Ending the future of `grantState` or `grantBatch` now cancels the requests behind it. `grant` returns a derived future,
as it always has.

## Test

`BuffersTest`, which failed without the fix.

## Cost

None is known. It was not timed.
