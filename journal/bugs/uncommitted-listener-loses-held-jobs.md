# A listener whose first jobs are all held loses them at a restart

## Who found it

A model that tested the running system.

## How it showed

A listener that named its partition kept five jobs, and was restarted. None ran after the lift. The same happened with
`auto.offset.reset=by_duration`.

## Cause

An owner that had finished no job committed nothing, and only `earliest` led the next one back.

## Fix

It is that of [a group without offsets](group-without-offsets-skips-kept-jobs.md), which had been written before this
report came. That entry had taken the bug for one that needs a week with no consumer, but a hold and a restart were
enough.

## Test

`SpareCopiesIT.aGroupWhoseOffsetsHaveExpiredFindsItsKeptJobs` and `anOwnerCommitsTheFirstJobThatItKeeps`.

## Cost and what is left

It costs one commit.
