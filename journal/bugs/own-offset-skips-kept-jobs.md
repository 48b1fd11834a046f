# A listener that sought to its own offset still skipped compacted kept jobs

## Who found it

A model tester, who attacked [the first fix](own-offset-skips-compacted-jobs.md).

## How it showed

A Spring listener sought to the offset after its last job. Three held jobs had copies, and compaction had removed two of
them. Only the third ran, and nothing was logged.

## Cause

One flag turned off all copies for compacted jobs, if the seek went before the first kept job. That job was known only
from a summary, which a commit lacks if nothing behind it has finished. A revoked job in between also set the flag.

## Fix

The flag is now an offset. Wherever the owner seeks by number, it gets the copies from the group's offset on.

## Test

`SpareCopiesIT.andIfThatOffsetIsAtOrBeforeTheFirstKeptJob`. Both cases failed without the fix.

## Cost and what is left

It was not timed. A listener that uses `seekToBeginning` still gets only what the compacted topic holds, apart from the
jobs that it has kept itself.
