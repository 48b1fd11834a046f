# A lift undid an end date

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

After a power cut of 70 s an ended grant was held as `(clock jump)`. An administrator lifted the hold, and work began
again.

## Cause

That hold was all that enforced the end, and a lift treated it like any other.

## Fix

The lift is refused while the grant still has the end for which it is held, and names `time confirm` and an extension.
The rule reads no time, so there is no edge to pick.

## Test

`OneWrongClockTest.aLiftUndoesNoEndButFreesAGrantThatHasBeenExtended`. It cannot be built against 0.6.0, so only the
tester's script was seen to fail before. That script now holds.

## Cost, and what is left

One read for each such hold in a lift. A hold that was lifted under 0.6.0 is not placed again.
