# An outage stopped for good a listener that bounds its tasks

## Who found it

An independent tester, a model, who tried to break [the fix for cut-off listeners](cut-off-listener-overwrites-newer-rows.md).
No release had it.

## How it showed

A listener of an unguarded topic took a semaphore for each task, which the task released. After one outage of 5 s it ran
no more jobs until a restart.

## Cause

The queued tasks waited for the consumer's thread to ask its group, and that thread waited for them. After 10 s they were
refused, so none released the semaphore.

## Fix

The tasks of an unguarded topic do not wait. Others run after the 10 s if the consumer's thread is still in the listener.
Both may then run for a partition that has moved, as they would without the starter, which the known issue says.

## Test

`OffsetsIT.andSoDoesOneThatItsListenerIsWaitingFor` failed without the fix, under both versions of Boot.
