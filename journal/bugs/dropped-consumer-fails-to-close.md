# A consumer that had been dropped from its group failed to close

## Who found it

CI, in which `GuardedQueueIT` failed now and then on a busy machine.

## How it showed

`GuardedConsumer.close` threw `CommitFailedException` after a batch that had been done.

## Cause

The batch had outlasted `max.poll.interval.ms`, which is 3 s in that test, so the last commit was turned down. That test
is its class's first, so its batch holds the cluster's first revoke, and runs on a new broker. It took 21 s in that run, and
6 s in the one before. Which of those steps was slow is not known.

## Fix

`close` logs such a commit and goes on. No job is lost, since the next owner starts at the last offset that was committed.

## Test

`GuardedQueueIT.aConsumerThatWasDroppedFromItsGroupStillCloses` failed without the fix.
