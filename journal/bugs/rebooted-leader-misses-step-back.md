# A rebooted leader missed a step back

## Who found it

A model tester, by reading the code.

## How it showed

In a unit test, the clocks went five hours back during the leader's reboot, and a grant was live an hour after its end.
It has not been shown on the running programs.

## Cause

A leader with no reading of its own asked the members only about steps ahead.

## Fix

Such a leader now has two lower bounds on the time, and logs a step back if most wall clocks are before either. One is
the log's last request. The other comes with each probe: the member's last reading of most nodes' clocks, brought up to
date by its boot clock. Both leave out a jump that was already in doubt, so the mending of that jump is no step. A member
says nothing of a reading that is over a day old, as it would not use one itself.

A jump ahead now has [a setting](next-leader-keeps-silence-in-doubt.md), and clearing that is a request. So an idle log's
last request is not left in the future once its clocks are mended.

Using each member's own latest time was weighed and dropped. A machine that boots with its clock ahead and is then
corrected would report a step until its next restart, and one such member would have valid grants held.

If every node reboots, the part of a step that the log's silence covers is not seen. That is
[the case with no fix](wrong-clocks-move-end-dates.md).

## Test

In `WrongClocksTest`, `aStepBackDuringARebootLetsNoGrantOutliveItsEnd`, `aRebootedLeaderLearnsOfAStepBackFromAMember` and
`aMembersStepBackIsInDoubtForOneDayAlthoughAnotherStaysAway` failed without the fix.
`FailoverTest.theOthersLearnOfAStepBackThatOneMemberNoticed` checks the probe.

## Cost

A probe's reply has one more number, which older nodes ignore. Clocks that were ahead unnoticed and are put right by a
reboot now hold valid grants for up to a day, as they do when running nodes are put right. Not timed.
