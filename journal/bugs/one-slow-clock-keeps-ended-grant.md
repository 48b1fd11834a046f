# One slow node kept an ended grant working

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

One follower was 50 s behind, and the other was cut off. Work went on for 50 s after the end. Two right clocks that were
10 ms apart did the same with all three up.

## Cause

Ends and leases went by the early edge of an interval that covers every clock unless a majority agrees within 2 ms.

## Fix

`WallClocks` takes the majority's time with no test of agreement, and `MajorityClock` keeps an outvoted clock outvoted
while others are away. See [one time decides](../one-time-decides.md).

## Test

`OneWrongClockTest.aNodesStepBesideAnAbsentNodeMovesNoEndAndRaisesNoDoubt` and `norDoesItBesideRightClocksThatDiffer`,
`MinorityClockSimulation` and `majority.pml`. The tests cannot be built against 0.6.0. The planted
`jump-of-one-node-is-not-outvoted` is caught, and the tester's script now holds.

## Cost, and what is left

Not timed.
