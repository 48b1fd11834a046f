# A closing guard withheld a short job's only line

## Who found it
A model tester, by reading.

## How it showed
It was not shown on real processes. A guard closed at once after a job had queued its only line.

## Cause
A closing guard waited only if an appender had taken a line in the last 200 ms.

## Fix
The 200 ms also run from the last line with tickets that was logged. An appender that takes longer for its first line still loses it.

## Test
`HeldLinesIT.closingGuardWaitsForTheOnlyLineOfAShortJob` failed on 0.6.0. It checks the wait and not the line, which would
depend on the machine's load.

## Cost
A guard that has just logged under a ticket takes up to 200 ms longer to close.
