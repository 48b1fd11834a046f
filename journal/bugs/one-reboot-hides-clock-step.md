# One rebooted leader hid a step that the others had noticed

## Who found it

A model tester, who tried the fixes for clocks.

## How it showed

All clocks stepped ahead while the log was stopped, and one machine rebooted. That node was elected, and revoked a grant
early.

## Cause

The leader [asked the members](jump-that-a-follower-saw-revokes-early.md) only for their times since their own starts,
which leave out a saved reading.

## Fix

A probe's reply also says how much earlier the time is by the member's saved reading. Older nodes ignore that field.

## Test

`FailoverTest.theOthersLearnWhatTimeARestartedMemberKnewBefore`.

## Cost

Not timed.
