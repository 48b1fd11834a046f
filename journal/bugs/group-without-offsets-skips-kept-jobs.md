# A group whose offsets have expired skips its kept jobs

## Who found it

A fixer, a model, by reading the code. No tester has shown it on the running system.

## How it showed

After its offsets had been deleted, a group with `auto.offset.reset=latest` started at the end, although its held jobs
had copies. Brokers do the same to a group that is empty for a week, and `latest` is Spring's default.

## Cause

Only the committed offset told a new owner that the group had a past.

## Fix

The copies tell it too, since their topic's name depends on the group. An owner that finds no offset starts at the
first copy. It also commits as soon as it keeps a job, so that there is an offset even if no job has finished.

The new seeded test then found a fault nearby. `GuardedConsumer` asked for the offsets a second time in its own
callback, so a silent broker failed the poll, and the group's start was never committed. That step is now part of the
takeover, which is repeated.

## Test

`SpareCopiesIT.aGroupWhoseOffsetsHaveExpiredFindsItsKeptJobs`, and `RetentionTest` for the silent broker.

## Cost and what is left

A new group makes four more requests for each partition before it starts, which was not timed. Without the offset's
metadata, every job from the first copy on runs again. Deleting a group no longer skips its kept jobs, but moving its
offset does.
