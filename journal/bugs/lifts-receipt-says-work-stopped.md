# A lift's receipt said that work had stopped

## Who found it

A model tester, on 5f0d401b.

## How it showed

With an effect open, its patient and its app were held and lifted. The first lift's receipt had a `stopped_by` 1.6 s
before the effect ended.

## Cause

[The fix for a hold's receipt](lifted-hold-says-work-stopped.md) took the mark `lifted` off every request that left no
cell held. That was meant for revokes, and hit lifts too. A standby that took over between the hold and the lift set no
mark at all.

## Fix

The leader marks the work of a lift that has freed a cell, whatever the agent says, unless it was killed.

## Wrong turns

The first form [took some revokes for lifts](revokes-receipt-says-hold-was-lifted.md). It also marked work whose process
had been killed, which the full CI showed. The black box's judge failed there because it had never learnt format 5. It
now demands that format for freed work, and allows such work only in a hold or a lift.

## Test

`SealsTest.aLiftsWorkIsCalledStoppedOnlyIfItWasKilled`, whose first case failed without the fix.

## Cost

Such a lift's receipt has format 5. The leader looks at one cell of each revoke that has open work, which was not timed.
