# The figures of release 0.3.0

**No figure here has been measured on release 0.4.0,** whose fixes about double the time of a small read or write of a
protected table. The journal has [those runs](testing-for-correctness.md#what-the-fixes-cost).
Each section says which build it measured, and on what. All machines were **shared with other
tenants**, and machines differ by more than most changes do, so compare only the figures of one table. Where a load
average is given, the machine had 32 cores, and the figures are rough. The journal has the figures of
[earlier builds](figures-before-pacing.md) and of [release 0.2.0](figures-0.2.0.md).

## Fleets

Times are milliseconds from the moment that a revoke was due to its complete receipt, at 667 revokes a second, with TLS
and fsync on. The five log nodes had eight cores each, and about 65 other virtual machines had four. They were 2 to 3 ms
apart through a user-space tunnel, which took a third of a busy machine's CPU. Other tenants took up to half of some
machines' CPU, and one such machine delays every receipt.

### A wide fleet

`full-wide` has 4,000 processes on 200 hosts, 26,000 jobs a second, bursts of revokes, and workers that freeze and die.
Three or four hosts shared each machine. Both releases had the same [mended drill](drill-mends.md), and the
first table's runs alternated. They were cut to 60 s, 10 million grants and 500,000 queued jobs. The new build was
eb7b4d51.

| Each run | Accepted, p50 / p99 | Complete, p50 / p99 |
| --- | --- | --- |
| 0.3.0 | 16 / 24, 15 / 27, 16 / 29 | **48 / 82, 39 / 65, 45 / 107** |
| 0.3.0 at 9a598b6f, once, on another day and 50 machines | 16 / 75 | 39 / 102 |
| 0.2.0 | 40 / 252, 57 / 363 | 91 / 451, 125 / 546 |
| 0.2.0 without its hedging | 34 / 135 | 90 / 247 |

The p99 is 5.1 and 5.5 times better than in the run of 0.2.0 that followed. The result of its middle run was lost,
because the next run began before it was written. The target of 60 ms is **missed.** Twenty minutes earlier, on calmer
machines, two runs of a0cad296 took 36 / 64 and 32 / 66.

`full-wide` has **not been timed at its full size** of 100 million grants on this release.

None of these runs broke a promise, refused a valid job or showed a healthy component as silent. In the three runs of
eb7b4d51, 0.4% of the revokes met an open effect, and about 75,000 stale jobs were refused. The worst 10 s had a p99 of
65 to 108 ms, and every component had itself answered within 0.76 to 0.91 s at p99. The log used 6.2 to 6.5 cores
against 8.1, and an agent used 0.09 to 0.10 cores, as it did in 0.2.0. The targets for CPU, a quarter less and a half
less, are **missed.**

A bare C program that only sends one message to each of 240 agents, and gathers the answers, had a p99 of 27 ms on idle
machines of this kind. Two commits and the caller's round trip add about 12 ms, so the floor is about 40 ms. The revokes
that come in bursts make up most of the distance to it, as [the journal](feed-roofline.md) works out.

`full-uneven` has the same processes on 40 hosts. It ran once for each release, cut in the same way and without its
leader's death. Build a0cad296 took 22 / 54, and 0.2.0 took 27 / 108.

### From 16 to 10,000 agents

[`bench fleet-hosts`](../verification/bench/README.md#large-fleets) runs many agents in each process, with even traffic
and 200,000 grants. Each run had 20 s of warm-up and 20 s that were measured. Feeders shared the hosts' machines, and
their links crossed the network. The sweep ran twice. The first used 8f9fb379. The second used 2f3f60f3, and other
tenants then took 38 to 54% of the CPU of one log node and of one machine with hosts.

| Agents | Feeders | First sweep, p50 / p99 | Second sweep | Target for p99 |
| --- | --- | --- | --- | --- |
| 16 | | 18 / 33 | | |
| 200 | | | 51 / 72, 58 / 90, 58 / 78 | half of etcd's: **not shown** |
| 1,000 | 10 | 48 / 71 | | |
| 4,000 | 63 to 66 | 62 / 90 | 187 / 276 | 75: **missed** |
| 10,000 | 100 | 154 / 239 | 318 / 551 | 150: **missed** |

![The p99 and the log's CPU against the number of agents](sweep-0.3.0.svg)

[etcd 3.4.23](../verification/bench/README.md), with a watcher for each of the 200 hosts, had a p99 of 151 and 182 ms
between the runs of the second sweep, and 114 and 140 in the first. Those runs used three settings of its batching.
Fenceline's p99 was 0.43 to 0.59 of the neighbouring run's, so it is about twice as good, but not reliably.

Every receipt completed, and there was no election. At 10,000 agents no guard lost its lease in the first sweep, and a
few did briefly in the second. With thousands of agents the machines that they share are the limit, at about half busy
with 60 agents each. On twice as many idle machines, the bare C program had a p99 of 51 ms for 4,000 agents and 98 ms
for 10,000, before the 12 ms. The log also limits its own work, so it feeds 4,000 hosts once in 20 ms, and 10,000 once
in 50 ms.

### Faults on 200 hosts

Each of these ran once on the same machines, with 10 million grants. No promise was broken, and no valid job was
refused.

| Fault | Slowest receipt, ms | Target |
| --- | --- | --- |
| Every host is replaced in turn (`full-replace`, a0cad296) | 601, with a p99 of 63 | No wait for a lease: met |
| A feeding node is paused for 0.25 s, or for 3 s | 66; 132 | 100: **missed** once |
| A feeding node is killed | 255 | 100: **missed** |
| The leader is killed | 490 | 200: **missed** |
| The leader is paused, or cut off | 756; 452 | 400: **missed** |

The last four rows are `full-wide-faults` at 8f9fb379, in the three seconds from each fault. Seconds without a fault had
receipts of up to 361 ms in that run, so the second and third rows may show the machines and not the faults. In the
simulator's `PacketLimitTest`, a feeding node whose paths stall for 250 ms gives a slowest receipt of 75 ms.

### On one machine

These runs are of 9a598b6f, which has this release's last change to the product. It alternated with 0.2.0 three times,
on 32 cores with nothing else of ours. The fleets are `verification/bench/fleet AGENTS 2`, for 10 s. The failovers are
`medium-failover`, which has three of each kind in a run. No promise was broken, and no valid job was refused. With no
network to fill, 0.2.0 does not collapse as it does between machines.

| | 0.3.0 | 0.2.0 |
| --- | --- | --- |
| 16 agents, p50 / p99 | 5.6 / 11, 5.5 / 12, 9.8 / 21 | 5.2 / 12, 6.2 / 13, 5.0 / 11 |
| 200 agents, p50 / p99 | 17 / 27, 15 / 23, 19 / 28 | 26 / 50, 19 / 32, 19 / 32 |
| The log's cores with 200 agents | 6.3, 5.5, 7.0 | 15.9, 17.1, 16.7 |
| The leader is killed: each fault's slowest receipt | 263 to 383 | 282 to 434 |
| The leader is paused: the same | 304 to 552, and over 400 in four of nine | 484 to 547 |
| The old leader returns: the same | 20 to 59 | 19 to 64 |

## Bursts and the peak rate

`verification/runner/bench server/api BurstBenchmark bursts peak` runs five log nodes and 32 hosts on one otherwise
unused machine of 32 cores. The releases ran in turn, and the new build was 906008df. Each time is one run's median, to
the last receipt.

| | 0.3.0 | 0.2.0 | Target |
| --- | --- | --- | --- |
| A lone revoke, ms | 8.3, 8.5, 7.5 | 7.4, 7.7, 6.6 | No slower: **missed** |
| 1,000 grants at once, ms | 25, 21, 22 | 31, 31, 27 | Half: **missed** |
| 1,000 whole patients at once, ms | 26, 25, 25 | 35, 35, 32 | Half: **missed** |
| Single revokes from one client, thousands a second | 68, 83, 80 | 63, 65, 58 | |
| The same from two clients (`bench fenceline-singles`, 46e481e5) | 120, 113, 121 | 117, 117, 117 | 100: met |

At 9a598b6f the first three rows were 7.5 to 8.1, 20 to 22 and 24 to 25 ms, in three runs. A caller that spends 15 µs on
each revoke of a burst gains more, from 110 to 184 ms down to 61 to 66 ms on 4-core nodes.
[The journal](real-bursts.md) has each run. An idle log uses about 15% less CPU than in 0.2.0, so the target
of half is **missed.**

## When the log is in trouble

The first four rows ran on five 4-core machines with two hosts, at 667 revokes a second, on builds from 74c48bc4 to
a0cad296. The others ran on ten cores of one machine, at load averages of 35 to 210. Release 0.2.0 was not run beside
them.

| Case and workload | Each result | Target |
| --- | --- | --- |
| The leader is killed (`medium-failover`): slowest receipt, ms | 374, 444, 556, 658, 694, 859 | 200: **missed** |
| The leader is paused (the same) | 324, 347, 396, 430, 880, 1,065 | 400: **missed** in three |
| Every node is killed, at 100 million grants (`medium-cold-start`): seconds to an acceptance | 3.1, 3.7, 3.8, 4.3, 4.5, 4.5 | 4: **missed** in three |
| A node stalls for 10 s (`medium-stalls`): time until latency is normal | Under 2 s in 21 of 24, and 2.7 s at worst | 2 s: **missed** in three |
| The whole log stalls for 10 s (`small-stalls`): the same, s | 1.8, 3, 4 | 2: **missed** in two |
| 60 to 180 ms and 3% loss between nodes (`small-lossy`): slowest receipt, s | 2.4, 2.5, 2.8, with no job refused | No lost lease: met |
| 300,000 grants end at once: seconds to the last revoke | 2.8, 4.0, 4.1, 4.4, with no other work refused | No lost lease: met |
| 3,000,000 grants end at once, with the whole cluster on four cores: seconds for which other work was refused | 0.5, 0, 0, with no lease lost; release 0.4.0 lost 5.9 | No lost work: **missed** in one |

A killed JVM's sockets close only after about 100 ms, and a node that leads for the first time runs cold code. A cold
start is mostly replay. After an hour of storm it took up to 5.1 s, and it took 12 s and 20 s when the elected node's
machine had no CPU to spare. Of 27 more on one machine, with 3 million grants, two took about 9 s and over 20 s, for no
known reason. The journal has the causes and what was tried, for [failover](fast-failover.md),
[cold starts](cold-start.md), [lossy links](lossy-links.md),
[stalls](feedback-loops.md) and [end dates](leases-and-ends.md).

## The guard

`EffectsBench` in `host/guard/tests` runs empty effects on one hot grant, with the write gate on. The table gives the
range of three alternating runs on ten cores, at a load average of 43 to 62. The new build was ea3efb44.

| | 0.3.0, one thread | Eight threads, against one | 0.2.0, one thread | Eight threads |
| --- | --- | --- | --- | --- |
| A direct effect | 2.2 to 3.1 µs | 1.4 to 1.8 times | 1.3 to 1.8 µs | 7.5 to 8.5 times |
| The same while the thread has another open | 1.0 to 1.4 µs | 0.6 to 1.0 times | 0.19 to 0.25 µs | 4.8 to 6.3 times |
| A receiver-enforced effect on its receiver's clock | 1.1 to 1.3 µs | 0.7 to 0.8 times | 0.20 to 0.30 µs | 6.1 to 7.0 times |
| `check` | 0.10 to 0.15 µs | 8.3 to 9.8 times | 0.09 to 0.13 µs | 5.8 to 8.1 times |

The target of about 2 µs for a direct effect is **missed.** Each effect makes one system call under the guard's one
lock, so that a [rolled-back slot](../docs/safety.md#a-slot-that-is-rolled-back) is noticed. That limits a process to about 0.7
million effects a second. A receiver-enforced effect **without** its receiver's clock waits for the next lease, so a
thread runs about 4 of them a second, where 0.2.0 ran millions.

`verification/runner/bench host/guard/tests InterceptionBench` gives the cost of the hooks and the gate. These are
ranges over nine JVMs at dfcb2b4a, at a load average of 65 to 104.

| | 0.3.0 | 0.2.0 | 0.3.0 `withoutInterception()` |
| --- | --- | --- | --- |
| The first `open` | 0.4 to 1.0 s, 48 MB | 0.3 to 0.6 s, 35 to 38 MB | 0.05 s, 7 MB |
| A character to a buffer over memory, outside any effect | 30 to 55 ns | 15 to 19 ns | 14 to 18 ns |
| A line to a buffered file under a unit of work | 4.5 to 6.3 µs | Not checked | 27 to 32 ns |
| An effect that writes a line to a buffer | 3.1 to 4.6 µs | 2.5 to 3.7 µs | 2.1 to 3.1 µs |
| An effect that writes to a socket | 9 to 17 µs | 9 to 16 µs | 4.5 to 6.3 µs |

A unit of work checks all its tickets at each write, so put a long run of writes in `guard.run`.

`examples/pipeline/run throughput json-queue store cache` gives the guarded rate as a share of the plain client's.
Release 0.3.0 ran once, before the last tuning of tables, and 0.2.0 three times, at a load average of 47 to 113.

| | 0.3.0 | 0.2.0 | Target |
| --- | --- | --- | --- |
| A queue with a permit for each job | 80% | 83 to 84% | 95%: **missed** |
| A table write of one row a commit | 62% | 51 to 71% | 75%: **missed** |
| A table write of 500 rows a commit | 52% | 75 to 77% | |
| A table read with a permit for each row | 15% | 31 to 36% | |
| A cache's `fetch` | 8% | 6 to 10% | 20%: **missed** |
| A cache's `read` | 1% | 1% | 20%: **missed** |

## Protected tables

`verification/runner/bench integrations/jdbc TableBench` times whole transactions on PostgreSQL 15 over loopback, with
200,000 rows of 10,000 interleaved grants. Each cell is the range of three alternating runs' medians, on ten cores at a
load average of about 110. The new build was 1aa2991f. Two later runs, at 8f01e8a4 and a load average of 25 to 38, were
similar, except that one row with no index took **36 ms.**

| ms | A plain table | 0.3.0 | 0.2.0 |
| --- | --- | --- | --- |
| A point read | 0.13 to 0.28 | 0.64 to 0.99 | 0.55 to 0.71 |
| A patient's 20 rows | 0.12 to 0.34 | 0.54 to 1.18 | 0.66 to 0.74 |
| 20 rows of 20 grants | 0.17 to 0.29 | 2.0 to 2.1 | 0.50 to 0.61 |
| One row, with no index | 14 to 22 | 18 to 26 | 16 to 23 |
| 100,000 rows, streamed | 53 to 89 | 313 to 360 | 158 to 186 |
| 100,000 rows, at once | 44 to 92 | 209 to 319 | 133 to 161 |
| A count of 200,000 | 19 to 24 | 351 to 544 | Refused |
| One insert | 0.58 to 0.93 | 2.3 to 3.3 | 1.3 to 2.4 |
| 10,000 inserts, batched | 108 to 128 | 480 to 581 | 152 to 164 |
| An update of 10,000 rows | 106 to 150 | 382 to 532 | 224 to 283 |
| `putAll` of 10,000 | 116 to 133 | 311 to 374 | 251 to 267 |
| The top 20 with no index, and a third of the rows revoked | 31 to 39 | 800 to 1,154 | 38 to 44, with rows missing |

From Python, a point read takes 6.4 to 8.7 ms, against 2.8 to 4.1 ms in 0.2.0.

`GeneratedStatementsIT` compared 100,800 statements with a plain table's answers, and found no wrong one. It ran on
PostgreSQL 15, on 15 behind PgBouncer, and on 18. Of its 43 forms, 35 were never refused. The others copy or move
protected rows, update through a subquery, fail on a row, or call a superuser's function.
[The journal](text-free-checks.md#cost-and-checks) gives the share of each that was refused.

## The Spring starter

`RatesBench` runs one service with the starter and without, in three turns, under Boot 4 with PostgreSQL 15 and one
broker on loopback. It ran once, at aa54500e and a load average of about 110, so only the ratios mean much.

| A second | No starter | With the starter | Kept | Kept by 0.2.0, in an earlier run |
| --- | --- | --- | --- | --- |
| JPA reads of one row, from 4 clients | 6,731 | 1,815 | 27% | 67% |
| JPA reads of 20 rows of 2 grants | 5,807 | 1,371 | 24% | 57% |
| Jobs of one listener that saves and sends | 1,080 | 188 | 17% | 25% |
