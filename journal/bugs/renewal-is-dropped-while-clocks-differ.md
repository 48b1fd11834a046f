# A renewal got 200 and was dropped while the clocks differed

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

The nodes restarted two hours ahead and 15 s apart. A renewal changed nothing, and the grant was revoked at its old end,
a year early.

## Cause

The leader held ends by its own doubt, and requests went by the committed time, which [showed
none](status-hides-doubt.md).

## Fix

Each request's entry carries the leader's own decision, so the two cannot differ.

## Test

`OneWrongClockTest.aRenewalIsKeptWhileTheNodesDisagree`. It cannot be built against 0.6.0, so only the tester's script
was seen to fail before. That script now holds.

## Cost, and what is left

Not timed.
