# A follower that replayed could bring back a doubt

## Who found it

A tester, a model, by reading 0.6.0. It was not shown on running programs.

## How it showed

It would show as a doubt that returns after a step has been taken back.

## Cause

A follower that had been away for over nine minutes compared its wide bounds with a time that it was only replaying, and
told them to the leader.

## Fix

It tells only while the last committed time is within a minute of its own.

## Test

A step added to `WrongClocksTest.aFollowerTellsItsLeaderOnlyOfTimeThatTheLogLacks`. It was not run without the fix.

## Cost, and what is left

None.
