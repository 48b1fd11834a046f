# A jump that only a follower saw revoked grants early

## Who found it

A model tester.

## How it showed

Two nodes of three rebooted while all clocks stepped 40 days ahead. The third was paused until one of them led. A grant
with 30 days left was revoked.

## Cause

Only the leader's own watch on the clocks counts, and a new process has seen no step.

## Fix

A new leader that has not watched the clocks in this boot takes all the time since the log's last request for a jump, so
it holds ends. A probe already gives each member's time as of its own start. Once every member has answered, the leader
keeps only as much doubt as the earliest of those times supports. No message or entry changed.

Asking followers for the jump that they saw was weighed and dropped. One that has just been resumed has only stale
readings of the others, and would answer that there was none.

## Test

In `WrongClocksTest`, `aJumpThatOnlyAnAbsentMemberSawEndsNoGrantEarly` and
`anEndDuringARebootIsRevokedOnceAllAgreeOrADayHasPassed` failed without the fix.

## Cost

After a reboot of most nodes with a member away, ends are holds until it returns, and for a day at most. Work stops as
early as before, and purging is later. That is [a known bug](absent-member-puts-ends-off.md). Not timed.
