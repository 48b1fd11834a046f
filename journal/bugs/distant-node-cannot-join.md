# A2: a distant node cannot be added

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

`node add` failed for a node that was 150 ms away.

## Cause

The library gives a newcomer one election timeout, and ours ignores a distant minority.

## Fix

A leader's election timeout is 5 s longer while it adds a member. Its lease is timed apart from that.

## Test

`MembershipTest.aDistantNodeCanBeAdded`. It was not run without the fix. The tester's script now exits with 0.
