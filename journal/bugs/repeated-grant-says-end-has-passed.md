# A repeated grant was told that its end had passed

## Who found it

A tester, a model, on the unchanged programs of 0.5.0.

## How it showed

A keyed grant with an end in a year got 409 under a hold, and 400 after the lift.

## Cause

The key did not remember the refusal.

## Fix

See [the other tester's find](refused-grant-repeat-is-answered-wrongly.md).

## Test

`RepeatedCallsTest`.

## Cost

It is that of the same fix.
