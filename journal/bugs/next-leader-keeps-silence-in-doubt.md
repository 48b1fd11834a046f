# The next leader kept a reboot's silence in doubt

## Who found it

A model tester, by reading the code.

## How it showed

In a unit test, an ended grant stayed held and was not revoked, although every member had agreed on the time.
It has not been shown on the running programs.

## Cause

A rebooted leader [logs the silence as a jump](jump-that-a-follower-saw-revokes-early.md). Only its own memory said that
this was a guess, so the next leader doubted it for the whole day. A node also saved the guess with its reading of the
clocks, and after a restart told others of it as a jump that it had seen.

## Fix

The setting `clock-jump-ahead` says which part of the logged jump is a guess, and the next leader carries on the wait for
the members. A saved reading leaves the guess out.

A setting needs no new kind of entry, but it follows the jump's own entry by about 0.1 s. If the leader is lost between
the two, the whole jump counts as seen, and ends are held for the day. That errs on the safe side.

Ending every inherited doubt once all members agree would believe a real jump after a reboot of all nodes.

## Test

In `WrongClocksTest`, `theNextLeaderAlsoEndsTheDoubtOfARebootOnceAllAgree`, `theNextLeaderKeepsAJumpThatWasSeenBeforeASilence`
and `aMemberThatRestartsDoesNotVouchForASilence` failed without the fix.

## Cost

Two more entries for each jump ahead, and for each silence that outlasts the first look at it. Not timed.
