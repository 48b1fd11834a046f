# `time confirm` revoked more than it said

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

While 400,000 doubted ends were getting their holds, the command said that it would revoke up to 50,300 grants.

## Cause

It counted open holds. That left out announced ends, and took in holds and bars that a confirmation leaves alone.

## Fix

It counts the doubted and announced ends, and no more than the live grants. For the moment before a mass is announced,
it gives all live grants.

## Test

`OneWrongClockTest.theStatusNeverCountsFewerEndsThanAConfirmationRevokes`. It cannot be built against 0.6.0, so only the
tester's script was seen to fail before. That script now holds.

## Cost, and what is left

It is still a bound. It includes ends whose holds a confirmation lifts, since telling them apart would read every one.
