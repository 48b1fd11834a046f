# One slow clock cancelled a step back

## Who found it

A model tester. It came from [an earlier fix](step-back-hides-later-step-ahead.md).

## How it showed

The clocks stepped ten minutes back, and all nodes were then off for an hour. One booted with its clock half an hour
behind. A grant was live five minutes after its end.

## Cause

The slow clock confirmed a part of the silence as a step ahead. The leader added that to the step back, which was then lost.

## Fix

The step back now [stays beside the step ahead](small-step-back-drops-doubt-of-step-ahead.md), under the next leader too.
So a confirmed step ahead need no longer be the larger of the two to count.

## Test

`WrongClocksTest.oneSlowClockCancelsNoStepBack` failed without the fix.

## Cost

Such a step back holds grants for as long as the step ahead is in doubt, which can outlast its own day. Not timed.
