# A partition stalled after a nack in a cooperative rebalance

## Who found it

A model that tested the running system saw it once.

## How it showed

One partition of a Spring listener took no more jobs.

## Cause

It matches a fault in Spring Kafka, which that project's pull request 4980 fixed. A partition that arrives during a
`nack`'s sleep is not paused. If one of its records is nacked too, the container forgets the partitions that it paused
first, and never resumes them. The test shows that stall with Spring Kafka 3.3.16 and 4.2.0. The tester's own run was not
repeated, so the match is by its symptom.

## Fix

The container gives its consumer the very set that it later resumes. The starter already stands between the two, and now
puts the forgotten partitions back. It knows that call by the name of Spring's method, and does nothing if that changes.

## Test

`OffsetsIT.aPartitionThatArrivesDuringANacksSleepStallsNoOther`. The first sleep lasts an hour, so there is no race. A
Spring Kafka that has its own fix pauses the new partition too, and then the test and `NackSleeps` should both go.

## Cost

A pause may walk a few frames of the stack. That was not timed.
