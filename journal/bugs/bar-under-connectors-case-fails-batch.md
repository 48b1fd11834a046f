# A bar could take a connector's case

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

A batch of grants that met a bar in the case `(in doubt)` got 403, although its other grant was made.

## Cause

The endpoint for bars lacked the check that the one for holds has.

## Fix

Both use that check.

## Test

`ConsoleVerdictsIT.everyHoldAndBarIsShownAsWhatItIs`. It was not run without the fix. The tester's script holds.

## Cost, and what is left

Such a bar gets 400.
