# A queued task overtakes a held job of its key

## Who found it

A model that tested the running system.

## How it showed

With one worker thread, the jobs of a key ran in the order second, first, second.

## Cause

A refused task took its partition back, but the tasks that were queued behind it still ran.

## Fix

The pass notes the refused job's key, and a later task of that key is refused as it is about to start. Abandoning the
known tasks at the refusal was the first idea, but it misses those of a call that is still running.

## Test

`OffsetsIT.aQueuedTaskDoesNotOvertakeAHeldOneOfItsKey`.

## Cost and what is left

The task of a batch still runs if some of its partitions have not gone back, since refusing it could take partitions
back in turn without end.
