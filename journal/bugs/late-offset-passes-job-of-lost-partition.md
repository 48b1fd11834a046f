# A late commit passed a job of a partition that had moved

## Who found it

An independent tester, a model, left it as a lead. A fixer, a model too, reproduced it.

## How it showed

In a unit test only. A partition left with a task still open, and a commit for it that came afterwards passed that job.
A container that commits by count or by time can still have such an offset after it has lost the partition. The job would
be lost if the next owner stopped before its own first commit.

## Cause

The limit was forgotten with the partition, and a broker takes a member's commit for any partition.

## Fix

If a partition leaves with unfinished jobs, no offset is committed for it until the listener gets it again. It is then
limited to what the listener has been given since. An acknowledgement that is made after the move was already dropped.

## Test

`RedeliveriesTest.aLateOffsetPassesNoJobThatWasLeftToTheNextOwner` failed without the fix.
