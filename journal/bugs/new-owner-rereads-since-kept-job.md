# Open: a new owner reads everything since the first kept job

## Who found it

The author of kept jobs, a model.

## How it showed

With one held job and 1,000 finished ones behind it, a new owner reads all of them before the next new job.

## Cause

The offset's metadata has hashes of the waiting keys, but not where each one's jobs end, and beyond 256 keys it is a
filter. The owner learns what waits by reading.

## Fix

None was tried. The manual states the delay, and no promise bounds it. A fix needs a second position in the partition,
in the logic that keeps each key's order.

## Test

`RetentionTest.aNewOwnerSoonTakesNewJobs` is an expected failure.

## Cost and what is left

The delay grows with the hold's age, up to the topic's retention.
