# A restart forgets the copies of a partition's last jobs

## Who found it

A model that tested the running system.

## How it showed

Twenty held jobs were copied and expired. After an orderly restart and the lift, none ran.

## Cause

No job had finished behind them, so no commit had a summary, and only a summary made a new owner look for copies.

## Fix

A new owner now expects to read from the committed offset, or from 0 if there is none and the group starts at the
earliest. Whatever it misses goes through [the check of every jump](retention-in-replay-skips-copies.md).

## Test

`SpareCopiesIT.aNewOwnerFindsThePartitionsLastJobs`. It was not run without the fix.

## Cost and what is left

A group that has no offset and starts at the latest still skips its copies, with everything else before the end. That
includes a group whose offsets have expired.
