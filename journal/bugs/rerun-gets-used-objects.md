# A job that ran again got the objects of its refused attempt

## Who found it

An independent tester, a model, who ran a real service on the fixes for 0.4.0.

## How it showed

A transactional batch listener saved the entities that its deserializer had made. After another patient's revoke or an
outage, 0 of 10 valid jobs were stored, and all were committed.

## Cause

The rolled-back attempt had left an id in each entity, so the next failed for a reason of its own and the batch was
discarded.

## Fix

Listeners and `GuardedConsumer` fetch the jobs again unless their keys and values cannot change. `Refetches` carries the
count of attempts across the fetch, so that no job is tried for ever.

## Test

`JobsIT.anAttemptThatFollowsARefusedOneGetsUnusedValues` and
`GuardedQueueIT.anAttemptThatFollowsARefusedOneGetsAnUnusedValue`. They were written with the fix, and the tester's
script showed the bug before it.

## Cost

One more fetch for each refused attempt.
