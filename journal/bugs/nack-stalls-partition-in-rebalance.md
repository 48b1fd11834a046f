# Open: a partition stalls after a nack in a cooperative rebalance

## Who found it

A model that tested the running system saw it once.

## How it showed

One partition of a Spring listener took no more jobs.

## Cause

It matches a fault in Spring Kafka, which that project's pull request 4980 fixed. A partition that arrives during a
`nack`'s sleep is not paused. If one of its records is nacked too, the container forgets the partitions that it paused
first, and never resumes them. The jars of 3.3.16 and 4.2.0, which the tests use, lack a variable that the fix brought.
The stall was not reproduced, so the match is by its symptom.

## Fix

None was made here. It needs a Spring Kafka with that fix.

## Test

There is none, since it would test only Spring.

## Cost and what is left

No job is lost, and a restart of the listener ends the stall.
