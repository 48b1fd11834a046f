# A fleet's links start over thousands of times a second, with no fault

## Who found it
The lead developer, a model, in runs of 04dc6709 between 56 machines.

## Cause
The leader's verdicts on slow followers moved feeders, and agents and feeders held their own pauses against their parents. [Parents that stay put](../parents-stay-put.md) has the figures.

## Fix
No verdict moves a feeder, and a process leaves its own pauses out when it judges a parent.

## Test
`ParentsTest.noFeederMovesWhileEveryNodeLosesTimeToOtherTenants` and `noHostBlamesItsParentsForItsOwnPauses` failed before.
