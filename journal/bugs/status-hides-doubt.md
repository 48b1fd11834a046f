# The log held grants for a doubt that its status did not show

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

One follower stepped an hour back while the other was down. Grants were held as `(clock jump)`, and the status and the
metric showed no doubt.

## Cause

The status reads the committed time, and none was committed while the nodes disagreed.

## Fix

The time is committed whenever most nodes are heard, with the size of any disagreement. In this case there is no doubt
any more, since the step is outvoted.

## Test

`OneWrongClockTest.clocksThatNothingDecidesBetweenHoldByTheLaterAndRevokeByTheEarlier`. It cannot be built against
0.6.0, so only the tester's script was seen to fail before. That script now holds.

## Cost, and what is left

One small entry a second while clocks disagree. The status can trail by that second.
