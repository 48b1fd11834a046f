# A run of the tests that fails only for a reason

## The problem
Five of the twelve full runs in [fixing-0.5.0](fixing-0.5.0.md) failed by chance, and after the last of them nine mends were taken out again. Their causes were a reused port, two races in the product, an
expected failure that passed by luck, a buffer that grew beyond what a test allowed, and a printed line that was taken for a lease. None was traced to a neighbouring job. A stale
list of known issues also failed a run, and its test was among the last to start.

## What changed
| cause | change |
| --- | --- |
| A port is reused within one JVM | Every test's server, and `FaultProxy`, takes its port from `FreePorts`. `PortsLintTest` refuses port 0 and fixed ports |
| Buffers differ between machines | Each job has a network namespace with fixed limits for TCP's buffers, unless it needs a registry |
| A cheap mistake shows late | Scripts and unit tests of up to 10 s run first, and a failure among them ends the run |
| A failure shows only at the end | Its cause and its log's path are printed at once |
| A race shows once in many runs | `bin/test --times N` |
| Jobs share cores | A job that keeps two cores busy has its cores to itself |

## Whose cores
These are replays of the schedule on the recorded times, for 32 cores, and not runs. Each is the mean of ten, with every time varied by up to 15%. The quick checks add 54 to 61 s to
each row. The schedule before took 1,559 s in all.

| who has cores of its own | of 233 jobs of process tests | seconds |
| --- | --- | --- |
| The timed classes, as before | 25 | 1,503 |
| Also jobs that use 3 cores | 42 | 1,537 |
| **Also jobs that use 2 cores** | **121** | **1,581** |
| Also jobs that use 1.5 cores | 171 | 1,639 |
| Every job | 233 | 2,030 |

The last row adds over seven minutes to a run that took 31 to 34, and the jobs that it moves mostly wait. Giving every job its own cores but fewer of them replayed at 1,766 s, and
would slow each start by an amount that a replay cannot see. Starting the jobs with cores of their own first gained nothing in three different orders.
The recorded times are older than some tests, so real runs are longer than any row.

## The namespace
It has a card with an address and no route out. Loopback alone is unlike any real machine, and libraries look for a card's address. A route to nowhere would turn each look-up of a name
into a wait. The card has no IPv6 address, which would appear a second late, and Chromium drops its requests when addresses change. These three were reasoned, and not tried both ways.
The largest buffer that a program may ask for (`rmem_max`) belongs to the whole machine, and is not fixed. Only root gets the namespace.

## The expected failures, and waits for lines
I read the expected failures that no rule of this release removes, except the simulator's, for a way to pass by luck.

- `proxy-delivers-after-receipt` slept for a second and hoped that nginx had taken more than the reader. It now also waits until nginx's socket holds such bytes.
- `killed-agent-saves-no-table` races a save that comes every 200 ms, but would have to lose 500 times in a row. One case of `unexplained-stalls` would need a snapshot in each of three
  gaps of 2 s, and they come every 15 s. `starved-crowd-is-killed` and `feeders-faults-cost-leases` rest on a lack of CPU and on a limit of rate. I left those four as they are.
- The rest force their order, or have none.

Most waits for a printed line are for a test's own program, which prints it after the state is reached. An agent's "serves the guards" comes before its lease. Its waiters go on to
wait for a lease or for the registry, or have an agent that the log has already admitted.

## What I guessed wrong
- **That replacing port 0 was mechanical.** `WaysOutIT` kept its address in a constant, which would have bound one port for every case. `FreePortsTest` needs a port that nobody has
  claimed, or it passes for the wrong reason, so it is exempt.
- **That a unit test with no recorded time could count as quick.** Every other job waits for the quick ones, so one slow class would leave the machine idle.
- **That nginx's bytes would be in an established socket.** It had written the whole megabyte and closed, so my first wait timed out. It now counts `FIN-WAIT-1` too.
