# Open: the next leader keeps a reboot's silence in doubt

## Who found it

A model tester, by reading the code.

## How it showed

In a unit test, an ended grant stayed held and was not revoked, although every member had agreed on the time.
It has not been shown on the running programs.

## Cause

A rebooted leader [logs the silence as a jump](jump-that-a-follower-saw-revokes-early.md). Only its own memory says that
this was a guess, so the next leader doubts it for the whole day.

## Fix

None was tried, for lack of time. The log would have to say which part of a jump is a guess, in the same entry as the jump.
Ending every inherited doubt once all members agree would believe a real jump after a reboot of all nodes.

## Test

`WrongClocksTest.theNextLeaderAlsoEndsTheDoubtOfARebootOnceAllAgree` is expected to fail.

## Cost

None.
