# Open: a long stop hides a step of the clocks

## Who found it

A model tester, who tried the fixes for clocks.

## How it showed

The log was stopped for 2 minutes, and all clocks stepped 85 s ahead. It then revoked a grant that had 63 s left.

## Cause

A starting node takes a quarter of the time away for drift. Its saved reading also keeps it from doubting the silence.

## Fix

None was tried, for lack of time. A doubt about a step ahead only holds, so `ClockJumps.compare` could allow no drift in
that direction.

## Test

None yet. `WrongClocksTest` can restart a node after eight hours with clocks one hour ahead.

## Cost

None.
