# Figures measured only on 0.2.0

These stood in the manual's performance page at release 0.2.0 (60f61fd6). Feeding, the guard, protected tables and [the drill itself](drill-mends.md) have changed since.
They are kept with their method, as they were written, so that a later measurement has something to compare with.

Times are milliseconds from when a revoke was due to its complete receipt. The machines were AMD EPYC virtual machines with JDK 25, TLS and fsync on,
1 to 2 ms apart through a user-space tunnel, on **hardware shared with other tenants**. No run found a violation.
Machines differ by more than most changes do, so compare only figures of one table. Those beside 0.1.0, and those of failover, interception, aborts, the agent and bundles, are from
an earlier build of 0.2.0.

"0.1.0" is its second build, 0e5b84c. It ran [the drill](../verification/drill/README.md#on-many-machines) on the same machines as 0.2.0, just before or after. Three things differ besides speed:

- **A 0.1.0 receipt waited for each guard's own answer.** A 0.2.0 receipt waits for each host's agent, and the guards answer in the [roll call](../docs/receipts.md).
- Only 0.2.0's warm-up has bursts. Without that, a process's first burst takes two to three times as long as later ones.
- 0.2.0's agent runs at a raised priority.

## Uneven traffic
`full-uneven`: 4,000 processes on 40 four-core hosts, 5 eight-core log nodes, 100 million grants and 2 million queued jobs. For 230 s, 667 revokes a second
arrive, a fifth of them in bursts of up to 1,000. Workers freeze and die, and the leader is killed. Each column has one run on each of three sets of machines.

| ms, or as stated | 0.2.0 | 0.1.0 | target |
| --- | --- | --- | --- |
| complete, **p99** | **28.8, 29.7, 97.7** | 96.4, 96.5, 132.4 | 25, and 4 times better: **missed** |
| complete, p50 | 8.7, 9.1, 11.4 | 11.5, 12.1, 13.3 | |
| complete, p99 of the worst 10 s | 163, 378, 601 | 166, 350, 389 | |
| roll call, p99 | 716, 736, 742 | | 1,000 |
| accepted, p99 | 14.6, 14.9, 17.4 | 57.5, 60.5, 81.4 | no slower |
| valid jobs refused | 0, 1, 38 | 0, 0, 1 | 0: **missed** |
| stale jobs refused | 223,000 to 227,000 | 224,000 to 229,000 | |
| healthy components shown as silent | 0 | about 0.001% | 0.1% |
| revokes that met an open effect | 0.12% | 0.12 to 0.13% | |
| cores: log, agents, components with their jobs | 5.2, 3.5, 10.4 | 3.1, 5.1, 18.8 | |
| the backlog was gone after | 180 s | 180 s | |

The 38 refusals were one host's, which lost its lease for 0.1 s.

![Receipt latency in the second of those runs](uneven.svg)

The p99 is that of the large bursts. One of 1,000 takes about 25 ms where a lone revoke takes 9: the leader and then a follower each read 1,000
patients' rows and apply them, and the replies take about 4 ms. In the third run the network stalled during a burst, which alone is 0.7% of the revokes; without
that spell its p99 was 38.

On a slower set of machines, 3 ms apart, 0.2.0 gave a p50 of 17.6 ms and a p99 of **62.8 ms**, and the earlier build 18.9 and 60.1 ms, one run each. Neither refused a valid job.

## Even traffic
`full-storm`: the same fleet on 16 eight-core hosts, with 667 revokes a second for 180 s and no faults, on two sets of machines.
etcd 3.4.23 ran on them for 45 s at a time, with 3 members, no TLS and [a watcher for each host](../verification/bench/README.md).

| ms | complete, p50 | complete, p99 | accepted, p50 / p99 | roll call, p99 |
| --- | --- | --- | --- | --- |
| 0.2.0 | 7.2, 7.6, 8.7 | 12.1, 14.0, 18.3 | 3.0 to 3.7 / 4.6 to 7.3 | 673 to 682 |
| 0.1.0 | 10.4, 11.3, 11.4 | 16.6, 18.0, 30.9 | 2.5 to 3.1 / 4.0 to 6.7 | |
| `full-churn` on 0.2.0, one run; 3 valid jobs refused | 7.1 | 14.2 | 3.0 / 5.4 | 759 |
| etcd, four runs with three settings | 11.2 to 12.6 | 31, 43, 69, 111 | 3.3 to 4.6 / 7.3 to 104 | |

[Scanning](scanning-slots.md) is about all of the gain here. **The target of half of etcd's p99 is not shown.** etcd's four runs met stalls, which weigh more in a short run. In
10 s on calm machines it gave 10.9 and 16.0, and against that Fenceline is 1.3 times better at best. Both sides need four round trips and two syncs, about 6.5 ms here, and
[overlapping two of them](doubts.md) did not pay. Acceptance is about 0.5 ms slower than in 0.1.0 at the median.

Agents use 2.5 cores in all, where they used 4.0, and the components 11, where they used 20. The components' figure includes their jobs, so the guards' share is not known here.
[On one host](scanning-slots.md#measured) with few jobs, agent and guards together use a seventh to an eleventh of what they did.

## Bursts on a small fleet
`small-bursts`: 1,000 single revokes at once, every 2 s, with 3 log nodes and 4 hosts.

| ms | complete, p99 | accepted, p99 | target |
| --- | --- | --- | --- |
| 0.2.0, on two sets of machines | 23.3, 27.7, 102.7; 23.8, 28.1, 28.4 | 14 to 20 | 20: **missed** |
| 0.1.0 | 81.3, 83.4, 85.7; 108.1 | 58 to 69 | |

Gathering is all of the gain here. The median burst takes 18 ms, and a run's p99 is its slowest burst.

## Comparisons that showed no gain

eb862551 deleted these from the manual's performance page when it published the figures above. They are of the earlier build of 0.2.0, and are restored here from that commit's parent.

**Everything on one machine.** `small-storm` ran with all its parts on one 32-core machine, three times for each release, in turn. **There was no gain.**

| ms | complete, p99 of each run |
| --- | --- |
| 0.2.0 | 20.0, 57.4, 54.3 |
| 0.1.0 | 17.6, 21.5, 32.5 |

During the three slow runs the machine waited for its hypervisor for 376, 433 and 120 core-seconds, and in the others for 3 at most. The later figures of `small-storm` [below](#on-one-machine) have no run of 0.1.0 beside them, so they do not show a gain either.

**Scanning alone** (1a20642), without the gathering of revokes, ran once on each of two workloads. On `full-storm` a receipt took 7.4 ms at the median and 13.8 at p99, acceptance took 3.1 and 5.3, and the roll call 667 at p99.
On `small-bursts` the p99 was 115.9 for a receipt and 68 for acceptance, which is no better than 0.1.0.

**Faults.** When 40 hosts were cut off for 8 s and 3,000 receipts completed together, the slowest acceptance took 205 ms, against 105 on 0.1.0, in one run.
`medium-rollout`, in which every agent is upgraded and every host replaced, gave a p99 of 13.0, 16.1 and 203 ms with 400 components, and refused no valid job. In the slow run acceptance stalled as well, as it did in a run without a rollout just after.

## Many hosts
`fenceline bench fleet-hosts` and `fleet-revoker`: five 8-core log nodes, and 16 such machines for the hosts, 3 ms apart. A machine's agents and guards
share a process. There are 2 million grants, and 667 revokes a second for 25 s after a warm-up. Each row is **one run**.

| agents | guards | accepted, p50 / p99 | complete, p50 / p99 | target | cores of the five log nodes |
| --- | --- | --- | --- | --- | --- |
| 1,008 | 10,080 | 9 / 13 ms | 40 / 54 ms | | 10.6 |
| 4,000 | 40,000 | 11 / 27 ms | 115 / **152 ms** | 60 ms: **missed** | 11.3 |

A receipt waits for a whole cycle of the feed, and the cycle is set by the packets that a follower's network carries: here about 16,000 feeds a second.
The log's CPU is level, since the rate of feeds is. 10,000 agents have no figure: their cold start did not finish in the 100 s that it was given.
One Raft group ends at 20,000 hosts, the most connections that a node takes.

## A cut-off at full size
`full-cut-off`, one run: 4,000 processes on 16 hosts, 100 million grants and 2 million queued jobs, with 667 revokes a second.

| event | result | target |
| --- | --- | --- |
| The leader is killed | accepts stall for 390 ms | 150 ms: **missed** |
| The largest app is revoked | complete 7 ms after its last open effect | 100 ms |
| The log is cut off for 60 s | 99% of the components work 292 ms after the heal, and all after 303 ms. None is killed, and every receipt is complete within 4.5 s | 0.5 s; 5 s |

## On one machine
One 32-core virtual machine holds three log nodes, four agents, their guards and the caller. Each cell has three runs.

| what | command | result | target |
| --- | --- | --- | --- |
| single revokes with receipts, from two clients | `bench fenceline-singles --every-ms 0 --grants 2500000 --warmup 14 --seconds 8 --clients 2 --open 12000` | **105,000**, 112,000 and 113,000 a second | 100,000 |
| batch revokes with receipts | `bench fenceline-peak --grants 4000000 --revokes 4000000 --callers 32` | **226,000**, 291,000 and 299,000 a second | twice etcd: **missed** |
| the same on [etcd](../verification/bench/README.md) | `bench etcd-peak --batch 5000` | 198,000, 204,000 and 225,000 a second | |
| `small-storm`, p99 | `drill` | 18.1, 19.6 and **21.3** ms | |
| `small-bursts`, p99 | `drill` | 39, 49 and **52** ms | |

One client reaches about 70,000 single revokes a second, since its connection has one thread at the leader. Batches are limited by the machine: the leader uses 32 µs of CPU
a revoke, half of it to read the patient's row, and each follower nearly as much. During the first three rows the machine waited for its hypervisor for 32 to 90 core-seconds a run.

## Failover and restarts

The drill's `medium-` workloads ran on ten 8-core virtual machines, 2 ms apart: five log nodes with their ahead-of-time cache, 400 components,
a million grants and 667 revokes a second. A stall is the longest gap between accepts at the Java client.

| case | result of each trial |
| --- | --- |
| The leader is killed | a stall of 129, 130, 153, 167 and 175 ms |
| The leader is paused | a stall of 287, 310, 343 and 360 ms; 471 ms when 2,600 receipts completed at that moment |
| The leader is cut off by a real partition | a stall of 290, 298, 307, 348 and 395 ms |
| The log nodes lose 3% of what they send for 80 s, and delay it by 60 to 180 ms for the last 45 s | No election, and no valid job refused. With the delay, the log fell behind by up to 30 s |
| Two nodes are dead, and the leader crashes, restarts or reboots, three times each | a stall of 1.3 to 1.8 s, and no valid job refused |
| Two nodes are cut off, and one or all of the others lose power | 0.8, 1.0 and 1.0 s from `node trust` to an accept |
| Every node is restarted | 2.1, 2.2 and 3.3 s from SIGTERM to an accept |
| The hosts are cut off for 8 s, and the leader is paused or killed meanwhile | All components work 161 to 248 ms after the heal, in five trials |

A node starts about a quarter sooner with its ahead-of-time cache. Making the cache takes about 20 s of one core and 70 MB of disk.

## The guard

`EffectsBench` in `host/guard/tests` runs empty effects on one hot grant, on a 32-core virtual machine. The table gives the range of three runs, each the median of five passes.

| | one thread | rate of eight threads, against one |
| --- | --- | --- |
| A direct effect | 1.7 to 2.2 µs | 6.7 to 8.3 times |
| The same while the thread has another open, as in a `Series` | 0.25 to 0.32 µs | 3.6 to 6.7 times |
| A receiver-enforced effect | 0.24 to 0.29 µs | 6.0 to 6.4 times |
| `check` | 0.11 to 0.13 µs | 7.5 to 9.5 times |

The target of 0.25 µs is **missed** for a direct effect. Arming and disarming the kill timer takes 0.8 µs, even from C. `InterceptionBench` gives the cost of holding plain I/O, from three JVMs each way:

| | `withoutInterception()` | by default |
| --- | --- | --- |
| The first `open` | 0.06 to 0.12 s, 7 to 8 MB | 0.6 to 0.8 s, 31 to 33 MB |
| An effect that writes a line to a buffer | 1.3 to 1.9 µs | 2.4 to 2.7 µs |
| An effect that writes to a socket | 3 to 6 µs | 15 to 20 µs |
| A write outside any effect | 13 to 17 ns | 14 to 19 ns |

`AbortBench` times a receipt that meets an open effect, as the median of 25, with one log node on loopback:

| the effect | receipt after |
| --- | --- |
| none is open | 12 ms |
| calls `check()`, uses a sink, sleeps or waits | 10 ms |
| writes to a `FileChannel` | 32 ms |
| makes other writes | 512 ms |

## The integrations

`examples/pipeline/run throughput` times one thread without and with the guard in turn, nine times after a warm-up, on a 32-core virtual machine.
"Without" is the plain Kafka client, JDBC driver or Caffeine cache. All three targets are **missed**.

| part | guarded rate as a share of the plain one, in each run | target | what costs |
| --- | --- | --- | --- |
| a queue, with a permit for each job | 83 and 88% | 95% | loading the grant's cell and the record's header |
| a table write, one row a commit | 62 and 69% | 75% | the commit's own SQL, which alone reaches 75% |
| a cache's `fetch` | 10, 12 and 13% | 20% | loading the ticket and its cell |
| a cache's `read`, which is a direct effect | 2% | 20% | the kill timer |

## The agent

Beside its table, an agent with 250 guards takes 123 MiB in a storm of revokes, of which 27 MiB are the JDK's shared files.
That is its peak resident set, with a million grants, through 40 to 60 s of 667 revokes a second and then a bulk revoke of every grant, on a shared and busy machine.
The drill's 200 hosts with 400 components took 88 GiB on one machine once all held leases. That run was not taken to its end.
