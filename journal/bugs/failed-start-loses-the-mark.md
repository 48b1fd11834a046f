# L8: a failed start uses up the mark on the disk

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

A start failed on a busy port, the machine rebooted, and the log waited for a dead member.

## Cause

The mark was deleted before the node had done anything.

## Fix

It is deleted once the gate has opened. Keeping it longer is safe, since the rules already allow for copies of it.

## Test

`RestartMarkTest.aStartThatFailsDoesNotUseUpTheMarkOnTheDisk`. It was not run without the fix. The tester's script now
exits with 0.
