# K43 and M58: tests that skipped in silence, or could not see a dead worker

## Who found it
A reader of the tests of release 0.3.0, a model.

## How it showed
Tests that need root, namespaces, a writable cgroup2 or `systemd-analyze` were skipped without them, and CI passed.
`SpringStormIT` once passed with deadlocked workers, because the storm restarted whoever died.

## Cause
The runner took a JVM's exit status for its verdict. The storm only listed the workers that it restarted.

## Fix
A skipped test fails its class, and the report gives its reason. The storm fails if any worker dies but the frozen one,
or that one dies twice or otherwise than by a kill.

## Test
`runner_test.test_a_skipped_test_fails_its_class_and_says_why`. The storm's bound is itself a test, in `StormIT` and
`SpringStormIT`.
