# A poll that failed in a pause stopped the listener

## Who found it

An independent tester, a model, gave it as a lead. A fixer, also a model, reproduced it.

## How it showed

One exception from the consumer's poll during an outage stopped the container until the service was restarted.

## Cause

`Pause` took every exception for the end of its consumer.

## Fix

It logs a failed poll and goes on waiting.

## Test

`JobsIT.aPollThatFailsInAPauseStopsNoListener`, which forces the failure. It failed before the fix under both versions
of Boot, and passes now.
