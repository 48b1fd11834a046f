# K19, K40, K41, M59: timed tests fail when they share their cores

## Who found it
CI, and developers, all models, who ran the tests on a busy machine.

## How it showed
`OutagesIT` once had a receipt of 1,002 ms against a limit of 1,000, and `OneMachineIT` once failed with its output lost
([three-failures-in-ci.md](../three-failures-in-ci.md)). Six other classes had failed under load ([feedback-loops.md](../feedback-loops.md)).

These runs were on 32 cores that other work shared. A script read `/proc/PID/task/*/schedstat` two to four times a second.

`small-rollout` on 0.3.0 broke its limit in four runs of five. The nodes' times are summed over the threads of all three, for the workload's 20 s.

| load average, start and end | slowest receipt, ms | valid jobs refused | nodes ran, s | nodes waited for a core, s |
| --- | --- | --- | --- | --- |
| 140, 95 | 565 | 0 | 69 | 186 |
| 149, 181 | 3,074 | 0 | 49 | 338 |
| 143, 140 | 4,129 | 7 | 33 | 453 |
| 202, 287, in a session of more weight | 3,681 | 0 | 33 | 429 |
| 190, 297, by mistake at the same time as the run above | 40,035 | 7 | 17 | 1,237 |

The other classes ran once each.

| class | load average | result | cores that the runner counted | most threads runnable, over half a second |
| --- | --- | --- | --- | --- |
| `CrowdIT` | 200 to 290 | Failed: the crowd's process ended | 4 | 41 |
| `ServingHostsIT` | 181 to 189 | Passed | 8 | 42 |
| `HeavyRequestsIT` | 168 to 189 | Passed, with 1,203 ms left on the lease | 6 | 16 |
| `FailoverIT` | 159 to 168 | Passed, with stalls of 561 and 862 ms, and a slowest accept of 1,838 ms against 2,000 | all | 30 |
| `DeferredOutputIT` | 159 to 164 | Kept its JVM on all three Javas. One test failed on each, since it was compiled before a change to the guard that it ran on | 4 | 16 |

`OneMachineIT` and `ManyMachinesIT` were not run.

## Cause
For `small-rollout` it is the wait for a core. The slowest receipt rises with it, and in the run of 4,129 ms the leader's or a follower's core thread waited 415 ms for 8 ms of work.
That run had no allocation stall, and the kernel showed no pressure on I/O just before it. Its longest safepoint took 210 ms, which I did not split into work and waiting.
Syncs and page faults were not timed. No run had an election, so **the deposed leader of K19 was not reproduced**, only stalls of its length.

The runner adds to this. It counts the cores that it sets aside, and reserves none. It gave a drill 12 and started 20 cores' worth of other classes beside it, whose bursts are several times
their count. Agents also run at nice -20, compiler threads included, and on one machine they compete with the log nodes. Starting agents took up to three cores in that way.

`CrowdIT`'s process had closed all 16,384 effects after an outage, and ended while it opened the next 16,384. Its threads had waited 5 to 13 times as long as they ran.
The time of its end fits the kill at the end of the lease from before the outage, on which `awaitLease` lets the next crowd start. The test does not keep the exit status, so that is not confirmed.

**The cause of K40 is still not known.**

## Fix
The drills, `CrowdIT`, `HeavyRequestsIT` and `ServingHostsIT` now run by themselves, as `FailoverIT` did already, and after the other tests. No test and nothing in the product changed.
That removes the runner's own part. It does nothing about other work on the machine, which is what K19's run had beside it. No quiet machine was to be had, so the gain is inferred
from the first table, and was not measured as a rate of failures. The product's own weaknesses stay open: a starved log (K4), a cold new leader (K18) and a starved crowd (M59).

### Tried, and not kept
[node-priority.patch](../node-priority.patch) gives the log nodes of a drill on one machine the agents' priority. In the first two of these runs a script set it from outside.

| load average, start and end | slowest receipt, ms | valid jobs refused | nodes ran, s | nodes waited for a core, s |
| --- | --- | --- | --- | --- |
| 71, 190 | 6,987 | 0 | 33 | 231 |
| 287, 297, in a session of more weight | 879 | 0 | 44 | 101 |
| 192, 140 | 569 | 0 | 44 | 194 |
| 90, 149 | 707 | 0 | 46 | 181 |

So three runs of four kept the limit, against one of five, at loads that differed too much for a firm result. The agents then waited longer: 34 to 73 s against 10 to 41.
`small-faults` and `small-leader-loss` kept every promise with it. The other workloads were not run, and on few cores the nodes might starve the components, so it is not in.

A session for each job, with a scheduling weight by its cores, was not built. It would keep the machine full, but it changes the conditions of every test, and works only where Linux groups by session.

## Test
`test_the_tests_that_time_a_burst_start_last_and_take_every_core` in `runner_test.py` failed without the change. It checks the schedule only.

## Cost
Replayed on the times in `seconds.txt`, the tests take 1,388 s and not 1,021. The classes that share the machine are done after 796 s.
