# A paused listener's waiting jobs were lost if anything committed its position

## Who found it

An independent tester, a model, on a real service.

## How it showed

The lease ran out early in a poll of 200 valid jobs, and then a second member joined or the service stopped. All offsets
were committed, and 161 to 168 jobs never ran. It took `fixTxOffsets`, a rebalance listener that calls `commitSync()`, or
auto-commit on an unguarded topic.

## Cause

A pause polls in the middle of a call, while the consumer's position is past the whole of the last poll. Spring's own loop
polls only when it has finished with those jobs, so all three take the position for work that is done.

## Fix

A pause first takes the consumer back to each partition's first unfinished job. It goes forward again at its end, unless
a partition was lost or something else has moved it.

## Test

`OffsetsIT.aPausedConsumersPositionPassesNoWaitingJob` failed without the fix, under both versions of Boot.

## Cost

What the consumer had fetched ahead is fetched again after a pause.
