# The next leader missed a member's step back

## Who found it

A model tester, by reading the code.

## How it showed

In a unit test, the clocks stepped back while an idle log was stopped, and its leader rebooted. The lead moved before a
member returned with its readings, and a grant outlived its end. It has not been shown on the running programs, since the
runs that failed there also failed without a move of the lead.

## Cause

The log's last request showed only a part of the step. The next leader had watched the clocks since, and so
[asked no member](rebooted-leader-misses-step-back.md) about the rest.

## Fix

A leader that has only been told of a step back now asks the members too.

## Test

`WrongClocksTest.theNextLeaderAlsoAsksTheMembersAboutAStepBack` failed without the fix.

## Cost

None is known. Not timed.
