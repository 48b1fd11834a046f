# An effect's queued line arrived after the receipt

## Who found it
An independent tester, a model, who tried to break [a new fix](log-line-lands-after-receipt.md).

## How it showed
Lines that were logged inside `guard.run` left an asynchronous appender 6 s after the receipt.

## Cause
Only a line that needed a permit of its own got its tickets noted, and an effect's needs none.

## Fix
An effect's line keeps its tickets too.

## Test
`HeldLinesIT.effectsQueuedLineOutlastsItsGuardOnlyIfItIsLive`.
It was not run without the fix, and no cost was measured.
