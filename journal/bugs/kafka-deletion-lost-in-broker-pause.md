# P20: a deletion marker was lost in a pause of the broker

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

`send` returned, the job was committed, and the broker refused the marker for the topic's rule of 1 s.

## Cause

The plain producer neither waits nor repeats a record that is refused as late.

## Fix

As for [P1](kafka-deletion-overtaken-by-later-send.md): the guarded producer stamps the marker again.

## Test

`JobsIT.aDeletionMarkerSurvivesAPauseOfTheBroker`. It failed on 0.3.0 under both versions of Boot, and passes now. The
tester's script, rerun, exits with 0.
