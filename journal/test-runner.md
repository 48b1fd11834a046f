# How the tests are run, and how luck was taken out of them

## The problem

One test took the first error from either end of a refused TLS handshake, and expected the client's.
The server's came first once, and failed the whole build. The suite also took 11 min 37 s on 32 cores,
partly because Maven starts a module's tests only when those of all its dependencies have ended, so
`raft`, `api`, `dist` and `acceptance` ran in a chain.

## Running classes side by side

| option | result |
| --- | --- |
| More Maven threads or forks | Not tried further. It had four of each, and neither breaks the chain. |
| One Maven run a class, with compiling skipped | Tried on one class. It took 8.4 s for a 0.8 s test, and put class directories on the class path where users have jars. |
| JUnit's console launcher on the built jars, four classes at a time | Chosen. A short class takes 1 to 2 s, and needs no network. |

The price is that `bin/test` and `pom.xml` both name two JVM flags, one property and one variable.
Settings for a single module moved into its tests, so `mvn verify` still runs the same thing.

## What could fail by luck

Tests that use threads, sockets, processes or clocks were read, and then run on 8 cores, two to four
classes at a time, the short ones repeatedly and beside spinning processes.

| luck | found by | now |
| --- | --- | --- |
| The first of two errors | the failed build | Both ends close, and each is judged by itself. 600 runs passed. |
| The order of two calls' lines in one stream | one failure in three runs under load | Only the order within a call is asserted. |
| A port was probed, and another process could take it before or between its server's runs | reading | `FreePorts` holds the UDP port of the same number. The kernel releases that lock, so there are no files to clean up. |
| `kill -STOP` returns before the threads have stopped | reading | The helpers wait until `/proc` shows that all have. |
| A script in the console's test could meet a reload | reading | The wait goes on, within the same limit. |
| The release test downloaded Maven's plugins every time | reading | They come from the local cache, and the test checks that Fenceline's own files do not. |
| `FailoverIT` shared its cores | a stall of 3.6 s, where 2 s is allowed | It runs alone. See below. |

I expected the Raft tests to be the worst, since many assume that the leader stays. They passed four
rounds of four at a time beside four spinning processes, and are unchanged.

`ManyMachinesIT` needs its share of the machine. It kills every log node, and the drill ends about 42 s later.
Alone on 8 cores the nodes were back in about 12 s. Beside both pipeline tests on the same 8 cores they took
about 40 s, most of it in starting their JVMs, and the test failed with receipts still open. That is a
third of the cores that `bin/test` allows a class, so the test is unchanged. A smaller machine may fail it.

## FailoverIT measured the compiler

It holds a failover to 2 s, a few seconds after three nodes and a client start. Even alone on 8 cores its
slowest accept took 0.94 to 1.94 s over twelve failovers, and some accepts took 350 to 900 ms before the fault.

| guess | trial | slowest accept |
| --- | --- | --- |
| A shared disk | data on tmpfs | 1.65 and 1.58 s |
| Compiling | nodes without the optimising compiler | 0.86 and 0.57 s |

In the test's 3 s, the new leader's optimising compiler used 2.3 to 4.1 s of processor time. Turning it
off in the test would have hidden what a user gets, so the test only has the machine to itself, and the
cure was left to the product. After several changes there, among them calls as lines of one request, six failovers
took 0.48 to 1.39 s.

## Cores instead of lanes

CI had grown to 16 minutes on a quiet machine, and the drill's classes were to stop overlapping. The tests came to 3,332 s of class time: 2,525 in
process tests, 473 in unit tests, 238 on Java 17 and 96 in scripts. With four lanes, a unit test held a quarter of the machine, and so did a test that
sleeps through a lease. The options were replayed on the class times of two earlier runs. A replay assumes that a class takes no longer
beside more neighbours.

| schedule of the tests | quiet run | busy run |
| --- | --- | --- |
| Four lanes, then Java 17 as a phase of its own | 875 s | 1,033 s |
| 8, 6, 4 or 2 cores by kind, widest and longest first; the drills in turn | **660 s** | **794 s** |
| The same with 6 cores for the acceptance tests | 629 s | 748 s |

I guessed that the acceptance tests were light, since their nodes use only the quick compiler. `RestartIT` used 410 s of processor time, which over
its 44 s on a quiet machine is nine cores, so they keep their eight. Classes with a cluster inside their own JVM used 1.5 to 2.8 cores by the same
measure (`ClientTest`, `StartGateTest`, `GuardedDataSourceIT`), and get four. Each job's line now shows the cores that it used, less those of any daemon
that it detached.

Running lint and the release beside the tests was not built. By estimate it takes a minute off the build, and gives most of that back in cores.

## A failure that CI could not show

CI keeps the last 2,000 characters, which held the end of one stack trace. The run now ends with a block for each failed class, read from the JUnit
reports. Long messages lose their middle, since AssertJ puts the description first and what was expected last.

## mvn verify failed on a fresh clone

The sentence above, that it runs the same thing, was wrong in three ways. The archive's tests needed `bin/release`, which cleans the tree and so cannot
run inside a build: it now runs in a copy. The pipeline's tests ran before the Spring service was built. And all of a module's classes shared one JVM
and one limit of 600 s, which the drill's, the archive's and the acceptance tests each come close to on a quiet machine.
