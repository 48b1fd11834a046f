# A unit of work's write reached a child that no revoke ends

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
A request wrote through `outputWriter()` to a child that was not started under its tickets. The child stored the record
over 5 s after the receipt.

## Cause
The child was checked only if its pipe was the top stream. Beneath a buffer, the pipe's write counted as held already.

## Fix
A write to the pipe is checked even if it is held.

## Test
`SharedBuffersIT.unitReachesNoOutsideChildThroughABuffer` failed without the fix.
