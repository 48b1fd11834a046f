# A listener that seeks to its own offset skips kept jobs that compaction removed

## Who found it

A model tester, by reading the code. The test then showed it.

## How it showed

A new owner sought to the group's offset, and was given only the last of three kept jobs.

## Cause

Any seek before the first job counted as reading the topic afresh, for which the copies of replaced values are left out.

## Fix

A seek counts so only if it goes before the first job that the last owner kept.

## Test

`SpareCopiesIT.evenForANewOwnerThatSeeksToAnOffsetOfItsOwn`.

## Cost and what is left

That mended only one case, and [a second fix](own-offset-skips-kept-jobs.md) replaced it.
