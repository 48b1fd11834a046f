# Open: clocks that are mended while the log is down hold valid grants

## Who found it

A model tester. It comes from the fix that made a step back count as a jump.

## How it showed

After a step of 30 minutes back, the nodes were stopped, and started with right clocks. A grant with 20 minutes left was
held.

## Cause

The log keeps only the jump's size. A starting node cannot tell clocks that were mended from clocks that stayed wrong
through an outage of that length, and so takes the later time.

## Fix

None was tried. The earlier fix stays, since without it a grant outlived its end. Logging the time of the jump would end
the doubt at once for steps of over a day, and keep a restart from beginning the day anew.

## Test

`WrongClocksTest.aStepBackThatIsMendedWhileTheLogIsDownHoldsNoGrant` is expected to fail.

## Cost

None.
