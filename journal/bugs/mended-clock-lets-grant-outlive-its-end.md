# A clock that had been mended let a grant outlive its end

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

A node started an hour behind and was put right. When another was later stopped, a grant was neither revoked nor held at
its end.

## Cause

A node allows for its old reading until it restarts. That suits receipts, and ends went by the same interval.

## Fix

Ends go by what the clocks read now, checked by the measured time. See [one time decides](../one-time-decides.md).

## Test

The cases of `OneWrongClockTest` and `MinorityClockSimulation` with steps. It cannot be built against 0.6.0, so only the
tester's script was seen to fail before. That script now holds.

## Cost, and what is left

A step ahead of most running nodes by under a minute now brings ends forward by that much, unless most hosts are behind
them. The manual already said so. Before, such a step made ends late if it was a correction.
