# Figures of early builds of 0.3.0

These stood in the manual at commit 122e6104, before [requests were paced](request-pacing.md) and before the later work on bursts, end dates, the
log's recovery and protected tables. "0.3.0" below means the builds that each section names. Most machines were shared with other tenants. Where a load average is
given, the machine had 32 cores.

## Fleets

Times are milliseconds from when a revoke was due to its complete receipt, at 667 revokes a second, with TLS and fsync on. The machines were 4-core virtual machines, at least 2 ms apart through a
user-space tunnel. Five were log nodes. The build was 30dfa55b, whose feeding is this release's. The releases ran in turn, and the machines' speed drifted between runs.

**A wide fleet.** This is `full-wide` cut to 60 s, 10 million grants and 500,000 queued jobs. It has 4,000 processes on 200 hosts, which shared 43 machines, with 26,000 jobs a second, bursts,
and frozen and dying workers. Both releases had the same [mended drill](drill-mends.md). No run broke a promise or refused a valid job.

| each run | accepted, p50 / p99 | complete, p50 / p99 |
| --- | --- | --- |
| 0.3.0 | 10 / 44, 16 / 92, 10 / 48 | **36 / 111, 53 / 119, 39 / 98** |
| 0.2.0 | 38 / 145, 53 / 228, 66 / 219 | 85 / 234, 120 / 361, 138 / 353 |
| 0.2.0 without its hedging | 15 / 82 | 61 / 126 |

The targets, a p99 of 60 and a fifth of 0.2.0's, are **missed.** Bursts of about 1,000 revokes set the p99. The other revokes had a p99 of 73, 105 and 74.

**Even traffic.** [`bench fleet-hosts`](../verification/bench/README.md#large-fleets) ran many agents in each process, on 16 to 40 machines, with 200,000 grants, 15 to 18 s of warm-up and 12 s measured. The feeders shared the hosts' machines.

| agents | feeders | 0.3.0, p50 / p99 of each run | the log's cores | 0.2.0 | [etcd](../verification/bench/README.md) |
| --- | --- | --- | --- | --- | --- |
| 16 | | 20 / 53 | 5.6 | | |
| 200, with 4,000 guards | | 30 / 48, 40 / 72, 35 / 435 | 6.1 to 6.6 | 138 / 406 | 65 / 129, 84 / 149 |
| 1,000 | 10 | 47 / 100 | 6.5 | 93 / 273 | |
| 4,000, 100 on a machine | 40 | 87 / 149 | 7.5 | 245 / 1,393, and not all joined in time | |
| 4,000, 200 on a machine | 40 | 147 / 295 | 7.0 | did not start in time | |
| 10,000 | 100 | **no result: most hosts lost their leases** | | | |

With 200 hosts, two runs took under half of the p99 of the etcd run nearest in time. In the third, acceptance stalled once for 434 ms. etcd 3.4.23 was not tuned again for these machines.
The targets of 75 ms for 4,000 agents and 150 for 10,000 are **missed.** Where agents and feeders shared 16 cores of one machine, 4,000 agents were **slower than in 0.2.0**, at a p99 of 1,261 to 1,511 against 224 to 949,
and some lost their leases. [The journal](feeders.md#on-real-machines) has those runs.

**The other workloads have not been run on this release,** so the next table shows only where 0.2.0 stood, on faster machines.
[The journal](figures-0.2.0.md) has each run and its method, the figures of failover and of one machine, and those of 0.1.0 beside them.

| release 0.2.0 | result of each run | target |
| --- | --- | --- |
| `full-uneven`: 4,000 processes on 40 hosts, 100 million grants, bursts and faults | p50 8.7, 9.1, 11.4; p99 28.8, 29.7, 97.7; on slower machines 17.6 and 62.8 | p99 25: **missed** |
| valid jobs refused in those three runs | 0, 1, 38 | 0: **missed** |
| `full-storm`: the same fleet on 16 hosts, with even traffic and no faults | p50 7.2, 7.6, 8.7; p99 12.1, 14.0, 18.3 | half of etcd's p99, which was 16 on calm machines: **not shown** |
| `small-bursts`: 1,000 revokes at once, on 4 hosts | p99 23 to 28 in five runs, and 103 in one | 20: **missed** |
| 240 hosts, with a drill that [added delays of its own](drill-mends.md) | p99 385 | |
| 4,000 agents and 40,000 guards on 16 machines | p50 115, p99 152 | p99 60: **missed** |
| `full-cut-off`: the leader is killed | accepts stall for 390 | 150: **missed** |
| `full-cut-off`: the log is cut off for 60 s | all components work 303 after the heal | 500 |
| single revokes a second, on one 32-core machine | 105,000, 112,000, 113,000 | 100,000 |
| batch revokes a second, on that machine | 226,000, 291,000, 299,000 | twice [etcd's](../verification/bench/README.md) 198,000 to 225,000: **missed** |

## Bursts and the peak rate

`verification/runner/bench server/api BurstBenchmark bursts` runs five log nodes and 32 hosts on one otherwise unused machine, with TLS and fsync on. Each figure is one run's median, to the last receipt.
The releases ran in turn. The new build had this release's savings on bursts but for the last, and the old way of feeding.

| ms | an early build of 0.3.0 | 0.2.0 | target |
| --- | --- | --- | --- |
| a lone revoke | 8.2, 8.7, 10.0 | 7.9, 8.1, 8.5 | |
| 1,000 grants at once | 24.7, 26.0, 28.5 | 32.9, 33.1, 33.1 | half of 0.2.0's: **missed** |
| 1,000 whole patients at once | 29.2, 29.7, 31.7 | 36.3, 36.5, 37.0 | the same: **missed** |

A burst of grants that have already ended took a third longer than one of live grants, in two runs on a busy machine. In 0.2.0 the two were level.

The same benchmark's `peak` reached 54,000, 59,000 and 62,000 single revokes a second at 2d43f638, where 0.2.0 reached 63,000, 67,000 and 78,000. The load average was about 60, and the cause of the difference
is not known. The target of 100,000 is **not shown.** An idle log's own threads use about 15% less CPU than in 0.2.0, at a load average over 120, so the target of half is **missed.** [The journal](cheap-bursts.md) has each run.

## Feeding on a narrow network

`PacketLimitTest` runs the real feeding code **in the simulator**, which models no CPU. It has five log nodes that each carry 40,000 packets a second, 240 hosts, hops of up to 3 ms, and 667 revokes
a second for 2 s. Each cell is one seed.

| simulated ms | 0.3.0, at a4cf5965 | the feeding of 0.2.0 |
| --- | --- | --- |
| accepted, p50 / p99 | 5 / 9 | 138 / 221 |
| complete, p50 / p99 | 25 / 31 | 352 / 561 |
| the slowest receipt while one follower's paths to the hosts stall for 250 ms | 46 | 571 |

The drill's `small-feeders` ran once with real processes on one machine, at a load average of 90 to 120, on an early build of the feeders. With one of three feeders paused, lagging, split off or killed,
the slowest receipt took 63 ms. With all three killed at once it took 1,304 ms, and no job was refused.

## A long, lossy path

Five log nodes ran in network namespaces on one machine, with 60 to 180 ms of delay each way and 3% loss, at 667 revokes a second. Each release ran once, for 45 s. [The journal](lossy-links.md) has the method.

| release | load average | acceptance, median | slowest | leases that two hosts lost |
| --- | --- | --- | --- | --- |
| 0.3.0 | 75 | 0.6 s | 1.2 s | 0 |
| 0.2.0 | 150 | 5.6 s, and growing | 17.9 s | 30 |

Over further runs at load averages of 75 to 190, the slowest acceptance took 2.5 s. Receipts took 1.6 to 2.0 s at the median, and 5.1 s at most. Ten spells that began on a settled network cost no lease.
When the trouble returned 4 s after its end, a host was refused for up to 1.3 s in nine spells of eleven, so the target of no lost lease is **missed** there. One more refusal, of 0.7 s, came in the middle of a spell.

## End dates and cold starts

Three log nodes shared one machine, at a **load average of 108 to 190.** Each figure is one run.

| case | result | target |
| --- | --- | --- |
| 300,000 grants [end at once](leases-and-ends.md#the-mass), three times in a row | 8.4, 2.8 and 2.4 s. The first stopped other work for 4.5 s. With twice the heap, 0.2.0 took 12.1 and 5.7 s, and stopped it for 8.9 and 2.4 s | |
| [Every node is killed](cold-start.md) at 667 revokes a second, with 200,000 grants | 5.5, 11.7 and 15.5 s to an acceptance, and 7 to 12 s of the new leader's CPU | 4 s: **missed** |

## The guard

`EffectsBench` in `host/guard/tests` runs empty effects on one hot grant. The table gives the range of three runs at a load average of 40 to 61. They measured the guard's core at 8b9efdaa, **without the write gate.**

| | one thread | rate of eight threads, against one | one thread in 0.2.0 |
| --- | --- | --- | --- |
| A direct effect | 2.2 to 2.6 µs | 1.4 to 1.6 times | 1.6 to 1.7 µs |
| The same while the thread has another open, as in a `Series` | 1.0 to 1.3 µs | 0.7 to 0.8 times | 0.27 to 0.31 µs |
| A receiver-enforced effect on its receiver's clock | 1.0 to 1.2 µs | 0.7 to 0.9 times | 0.21 to 0.29 µs |
| `check` | 0.09 to 0.13 µs | 6.6 to 9.0 times | 0.09 to 0.11 µs |

The target of about 2 µs for a direct effect is **missed.** Each effect makes one system call under the guard's one lock, so that a [rolled-back slot](../docs/safety.md#a-slot-that-is-rolled-back) is noticed.
That takes 0.6 µs even from C, and limits a process to about 0.7 million effects a second, where 0.2.0 started 3.5 million or more on eight threads.

A receiver-enforced effect **without** its receiver's clock waits for the next lease. Over 60 permits that took 51 to 296 ms, with a median of 184. One thread gets about 4 a second, where 0.2.0 gave 750,000.

`verification/runner/bench host/guard/tests InterceptionBench` gives the cost of the hooks and the gate. It ran in three JVMs each way at a **load average of 100 to 300,** so trust only the orders of magnitude.

| | `withoutInterception()` | by default |
| --- | --- | --- |
| A character to a buffer over memory, outside any effect | 6 to 12 ns | 45 to 65 ns |
| The same over a declared file | 9 to 12 ns | 150 to 184 ns |
| A line to a buffered file under a unit of work | 19 to 45 ns | 4.5 to 9.1 µs |
| An effect that writes a line to a buffer | 3.0 to 3.4 µs | 4.2 µs |

Installing the hooks takes 1.2 to 1.3 s of CPU and 59 to 62 MB, where 0.2.0 took 0.7 to 0.8 s and 43 to 45 MB. A unit of work checks all its tickets at each write, so put a long run of writes in `guard.run`.

## Protected tables

`verification/runner/bench integrations/jdbc TableBench` times whole transactions on PostgreSQL 15 over loopback, with 200,000 rows of 10,000 interleaved grants, none revoked. The two releases ran once each,
at the same time, at a **load average of 100 to 220.** The new one was at 9446eb2f.

| median ms | a plain table | 0.3.0 | 0.2.0 |
| --- | --- | --- | --- |
| a point read | 0.08 | 0.49 | 0.38 |
| a patient's 20 rows | 0.11 | 0.51 | 0.24 |
| 20 rows of 20 grants | 0.09 | 1.18 | 0.27 |
| one row, with no index | 13 | 22 | 23 |
| 100,000 rows, streamed | 56 | 246 | 102 |
| 100,000 rows, at once | 67 | 438 | 326 |
| a count of 200,000 | 20 | 757 | refused |
| one insert | 0.55 | 2.09 | 1.38 |
| 10,000 inserts, batched | 82 | 600 | 103 |
| an update of 10,000 rows | 95 | 345 | 169 |
| `putAll` of 10,000 | 79 | 398 | 216 |

Revoked rows cost more until they are purged. With a third of 300,000 rows revoked, on an earlier build at a load average of 90, the top 20 by a column without an index took **3.1 s,** where 0.2.0 took 0.07 s.
A full scan took 5.3 s against 1.2 s. From Python, a point read takes 9 to 12 ms and a commit of one row 11 to 13 ms, against 2.5 and 5.5 ms in 0.2.0. Those are medians of 300, at a load average over 200.

`GeneratedStatementsIT` compared 100,800 statements with a plain table's answers, and found no wrong one. It ran with `STATEMENTS=4200` and each `SEED` from 21 to 28, on PostgreSQL 15, on 15 behind PgBouncer, and on 18.
Of its 40 forms, these six were ever refused:

| form | statements | refused | why |
| --- | --- | --- | --- |
| copy to a plain table | 2,504 | 90% | It must be, unless it finds no row |
| copy under another ticket | 2,381 | 87% | The same |
| move to a plain table | 2,563 | 58% | The same |
| copy many rows | 2,548 | 67% | It stores rows of several grants |
| update a few | 2,529 | 67% | It is an update with a subquery |
| an error from a row | 2,501 | 6% | A later batch of a stream failed |

## The Spring starter

`RatesBench` runs one service with the starter and without, in turns, under Boot 4 with PostgreSQL 15 and one broker on loopback. Each figure is the median of three turns, after two to warm up.
The **load average was over 100,** and turns varied by up to a third, or twofold for the listener with no starter, so only the ratios mean much.

| a second | no starter, in each release's run | 0.3.0 | 0.2.0 |
| --- | --- | --- | --- |
| JPA reads of one row, from 4 clients | 4,370 to 4,510 | 2,020 | 3,040 |
| JPA reads of 20 rows of 2 grants | 4,110 to 4,790 | 1,390 | 2,740 |
| Jobs of one listener that saves and sends | 1,230 to 1,560 | 210 | 310 |

Reads keep 34 to 46% of their rate, where 0.2.0 kept 57 to 67%. The listener keeps 13%, where it kept 25%.

## Not measured again

These are of release 0.2.0, on a 32-core virtual machine, and [the journal](figures-0.2.0.md#the-guard) has their method. Effects and statements cost more now, so the four rates are likely to be lower.

| release 0.2.0 | result | target |
| --- | --- | --- |
| A queue with a permit for each job, as a share of the plain client's rate | 83 and 88% | 95%: **missed** |
| A table write of one row a commit, likewise | 62 and 69% | 75%: **missed** |
| A cache's `fetch`, likewise | 10 to 13% | 20%: **missed** |
| A cache's `read`, likewise | 2% | 20%: **missed** |
| An effect that writes to a socket | 15 to 20 µs | |
| A receipt that meets an open effect, with one log node on loopback | 10 ms; 32 ms during a `FileChannel`'s write, and 512 ms during other writes | |
| An agent's peak memory with 250 guards, beside its table | 123 MiB | |
