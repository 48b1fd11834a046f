# The next leader missed a member's step back

## Who found it

A model tester.

## How it showed

An idle log was stopped, the clocks stepped ten minutes back, and two nodes rebooted. The lead moved before the third
returned with its readings. A grant outlived its end by the time for which the log had been silent.

## Cause

The log's last request showed only a part of the step. The next leader had watched the clocks since, and so
[asked no member](rebooted-leader-misses-step-back.md) about the rest.

## Fix

A leader that has only been told of a step back now asks the members too.

## Test

`WrongClocksTest.theNextLeaderAlsoAsksTheMembersAboutAStepBack` failed without the fix.

## Cost

None is known. Not timed.
