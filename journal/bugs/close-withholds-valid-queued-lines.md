# Closing the guard withheld valid lines in a log's queue

## Who found it
An independent tester, a model, who tried to break [a new fix](log-line-lands-after-receipt.md).

## How it showed
A job logged 3,000 lines, closed its guard and then stopped its logger. Over 1,200 lines were withheld.

## Cause
The appender asked a closed guard for a permit. The fixer had not thought of the order of a shutdown.

## Fix
A guard that closes with a lease lets its live queued lines pass. The others are still withheld. A revoke that comes
after the close no longer stops such a line.

## Test
`HeldLinesIT.effectsQueuedLineOutlastsItsGuardOnlyIfItIsLive`.
It was not run without the fix, and no cost was measured.
