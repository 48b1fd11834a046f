# K19, K40, K41, M59: timed tests fail when they share their cores

## Who found it
CI, and developers (models) who ran the tests on a busy machine.

## How it showed
On 32 cores at a load average of 141, `small-rollout` had a receipt of 4,129 ms against a limit of 1,000.

## Cause
The log nodes' threads ran for 33 s and waited 453 s in run queues. The runner only counts the cores that it sets aside, and reserves none.

## Fix
The drills, `CrowdIT`, `HeavyRequestsIT` and `ServingHostsIT` run by themselves, after the other tests. The product is unchanged.

## Test
`test_the_tests_that_time_a_burst_start_last_and_take_every_core` in `runner_test.py` failed without the change.
