# A search listed a hold from before the grant

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

With one host a minute behind, a patient's search claimed a hold that had been lifted before he first granted the app.

## Cause

The grant was dated early, as in [the loss](slow-host-clock-revokes-newer-grant.md), and a grant has no position.

## Fix

The same fix. A hold that follows a grant beside a slow host is marked as perhaps not affecting it, as before.

## Test

`OneWrongClockTest.oneHostOfTwoMovesNeitherAnEndNorAStamp` checks the date. It cannot be built against 0.6.0, so only
the tester's script was seen to fail before. That script now holds.

## Cost, and what is left

Not timed. A position in each grant's row would make the answer exact, for an estimated six bytes a grant.
