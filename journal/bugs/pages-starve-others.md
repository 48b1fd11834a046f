# S8: large responses starved all others

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

Four responses of 4,096 tickets used up the guard, and other patients' requests failed. One of 4,097 got an empty 500.

## Cause

Each response had a limit, and all together had none.

## Fix

Beyond 16 tickets each, responses share 12,288, and one that finds no room gets 503. One that is too large gets a
problem that names the remedy.

## Test

`ChartsIT.largeResponsesLeaveRoomForSmallOnes`. It failed on 0.3.0 under both versions of Boot, and passes now. The
tester's script, rerun, exits with 0.
