# Figures measured only on 0.1.0

The manual gives figures of the current code alone. These stood in its pages, and were measured on release 0.1.0, at or before 0e5b84c.
They are kept with their method, as they were written, so that a later measurement has something to compare with.

## The guard and the agent

Screening 2 million tickets against 100 million grants took 0.13 to 0.21 s on one thread (`bench Guard`, Intel Xeon).
The guard's background thread used under 0.1% of a core. Linux took about 50 ms a GiB to free a killed process's memory on a virtual machine.

`host/agent/bench Guard`, on 9 cores of a shared and busy Xeon virtual machine, against a stand-in log over
TLS on loopback, with 100 million grants. Each figure is the worst of four runs.

| | measured |
| --- | --- |
| From start to a guard's first lease, with no grant revoked | 0.9 s |
| Taking in a whole table in which a sixth of the grants were revoked | 3.3 s |
| Revokes applied and reported, in feeds of 1,000 | 960,000 a second |

After an agent's crash, with 250 guards on the same machine, receipts waited 0.24 to 0.36 s with a standby and 2.6 to 3.5 s without
([method](agent-restart.md#measured)). The performance page said 1 to 3 s for the latter, from another run.

## The replicated log

`mvn -pl server/raft -am test -Dtest='LogBench#failover' -Dtrials=6`, and likewise `#snapshots` and `#bulk`.
Each node is a JVM on loopback. They shared one virtual disk and nine Xeon cores of a busy machine
(load average 27 to 65 on 32 cores), so the tails are pessimistic. The replica only counts entries.

| case | result |
| --- | --- |
| 3 nodes, 1,000 entries a second, 3 GiB snapshots: due time to apply on the leader | p50 1.6 ms, p99 6.9 ms |
| The same on a follower | p50 1.9 ms, p99 7.6 ms |
| 5 nodes, longest gap between commits, 6 trials each: the leader's disk stalled | 17 to 75 ms |
| stopped in order | 13 to 112 ms |
| 5 nodes in one process, 60 to 180 ms and 3% loss each way for 30 s (`#slowNetwork`) | No election; the slowest commit takes 606 ms |
| An empty node installs 3 GiB under that load, JVM start included | 22 s; the leader's p99 meanwhile is 41 ms |
| 3 nodes, 4 GiB in entries of 4 MiB over 40 s, 3 runs | No election; the log's directory peaks at 781 to 964 MiB |

The ledger took about 20 bytes of disk a grant with short names. Idempotency keys added 40 bytes a revoke request, up to a plateau of 1.6 GB at 40 million.
A packed catch-up took 1.5 bytes a change among 100 million grants, so 4,000 agents that missed 10 minutes of a breach day needed 2.4 GB between them.
The live feed took about 7 bytes a revoke.

## The API

```sh
mvn -pl server/api -am test -Dtest='ApiBenchmark#timings+overload' -Dsurefire.failIfNoSpecifiedTests=false
```

Three node processes, an agent, a guard and the client shared 8 Xeon cores of a busy virtual machine, with TLS
and fsync on. Times are in milliseconds. These are for one call at a time after a warm-up, from one run:

| Java client | one item, p50 / p99 | batch of 10 | batch of 10,000 |
| --- | --- | --- | --- |
| grant, with tickets | 3.3 / 6.1 | 3.9 / 6.3 | 60 / 79 |
| look up | 3.6 / 7.1 | 3.8 / 5.7 | 54 / 63 |
| revoke, until accepted | 3.2 / 6.1 | | |
| revoke, until complete | 7.1 / 12 | 7.2 / 11 | 67 / 79 |
| the same as a plain request, from the JDK's client | 9.6 / 16 | | |
| a compact receipt, or a range's summary | 1.5 / 2.6 | 3.1 / 4.8 | 125 / 231 |
| a full receipt with one component | 3.9 / 6.1 | | |
| a search, for a page of 100 | 12 / 17 | | |

Under overload for 10 s, in two runs, beside 200 grants a second:

| offered | single revokes complete, p99 | batches | grants refused |
| --- | --- | --- | --- |
| 3,335 single revokes a second, five times the storm | 46 and 138 | | 0 and 0.9% |
| the same, and 750,000 a second in batches, five times the peak | 594 and 844 | 70 and 74% refused, at a p99 of 136 and 166; the rest complete within 623 | 70 and 85%, at a p99 of 40 and 45 |

No single revoke was lost, and the guard never lost its lease.

## History

These figures are for the history alone, without Raft or HTTP: 4,000 components, random UUIDs as
patients, and a 512 MB heap on a 32-core Xeon VM that was busy with other work. Unless stated, 40
components are fenced in each seal, with a new one every 50 ms, and 8 restart every 6 s.

```sh
bin/fenceline --help    # builds the jars
mvn -q -pl server/history -am test-compile
java -Xms512m -Xmx512m -XX:+AlwaysPreTouch -cp 'build/lib/*:server/history/target/test-classes' \
  io.fenceline.history.HistoryBenchmark /tmp JOB
```

| bytes a revoke, with indexes (`size`) | a seal for each revoke | 300 seals for 667 revokes |
| --- | --- | --- |
| nobody fenced, no restarts | 133 | 108 |
| 40 fenced | 129 | 109 |
| 4,000 expired tables as well, changing in each seal | 137 | 113 |

In requests of 1,000, a revoke costs 65 bytes. Longer identifiers cost more.

| time, warm (`latency`) | p50 | p99 |
| --- | --- | --- |
| a revoke and its seal appended, to the waiter woken | 26 µs | 0.8 ms |
| compact receipt, fresh | 6 µs | 94 µs |
| full receipt as JSON, fresh | 5 ms | 8 ms |
| the same, any of a million | 11 ms | 26 ms |
| verifying it | 21 ms | 42 ms |
| search by grant among a million | 1.6 ms | 3.5 ms |
| a page of 100 for an app | 25 ms | 46 ms |

A process's first full receipt takes 0.4 s, and its first verification 0.3 s.

- **Rate** (`rate`, `memory`): 190,000 to 309,000 revokes a second in requests of 1,000, over eleven
  laps of 10 million; 196,000 in requests of 10,000; 28,000 singly. The VM's load average was 100 to 250.
- **Memory** (`memory`): resident size rose from 735 to 780 MiB over the first 70 million revokes, and by
  2 MiB over the next 40 million.
- **Archiving** (`archive`): two nodes in turn took 48 s in all for one era, which shrank a snapshot by 281 MiB.
  Meanwhile the p99 from append to waiter was 2.3 ms.

## The command line

Wall seconds for the whole command, the median of three runs. It shared 8 cores of a busy virtual machine with the
cluster from `up`, which had no components. Nearly all of a short call is the JVM's start and its first TLS handshake,
so a program that revokes often should use the [API](../docs/api.md).

| command | a new cluster | after 2 million grants and revokes |
| --- | --- | --- |
| `status` | 0.75 | 0.76 |
| `grant` | 0.80 | 0.72 |
| `revoke`, to the complete receipt | 0.93 | 0.73; 0.92 for an app with a million grants |
| `receipt show`, `receipt search` | 0.84, 0.75 | 0.77, 0.88 |
| `receipt export`, `verify` | 0.93, 0.83 | 0.94, 0.84 |
| `checkpoint` | 0.83 | 1.0 |
| `backup` | 1.1 | 1.5 |
| `token issue`, `--help` | 0.5 | |
| `up`, `down` (one run) | 8.9 | 8.2, 1.7 |

| command | 100 rows (one run) | 1,000,000 rows of CSV | of JSON Lines |
| --- | --- | --- | --- |
| `grant --file` | 1.1 | 11 | 10 |
| `revoke --file --dry-run` | 1.1 | 7.0 | 8.1 |
| `revoke --file`, to the last complete receipt | 1.2 | 16 | 16 |

## The console

With 4,000 guards and the log on 8 busy cores, redrawing the components took 4 ms, and the slowest requests took 56 ms for the
status, 22 ms for the registry and 157 ms for the latest 200 receipts.

## The sidecar's proxy

The Node example on loopback, one reader, on 9 cores of a heavily shared VM, so the figures are rough.

| response | from the service itself | through the proxy |
| --- | --- | --- |
| 13 bytes, median of 2,000 requests on one connection | 2.3 ms | 6.4 ms |
| 500 MB, median of 3 downloads with `curl` | 181 MB/s | 146 MB/s |

## The integrations

### Throughput

`examples/pipeline/run throughput` times one thread, without and with the guard in turn, nine times after a warm-up.
It ran three times on 8 cores of a 32-core virtual machine whose other cores and disk were busy; the table rows had any of its cores. Rates are the middle
run's, a second. Apart from a row a commit, these are of release 0.1.0. On a busier machine, 0.2.0 gave 83 to 85% for a queue with a permit a job, and 1% for a cache hit.
The last column has each run's median ratio, so it need not be the ratio of the two rates.

| part | without | with | with ÷ without |
| --- | --- | --- | --- |
| queue, jobs that parse 867 B of JSON, a permit a batch | 90,425 jobs | 80,428 | 95, 94, 92% |
| the same, a permit a job | 88,906 | 76,888 | 89, 88, 88% |
| queue, 100 B jobs that do nothing, a permit a batch | 982,075 | 585,728 | 62, 64, 63% |
| the same, a permit a job | 1,028,230 | 502,062 | 48, 52, 50% |
| sends of 1,000 B, 500 a call | 57,259 | 45,254 | 90, 76, 85% |
| export to a file, not synced | 2,028 MiB | 2,003 | 98, 99, 100% |
| export over loopback HTTP | 683 MiB | 666 | 107, 96, 101% |
| table write, 500 rows a commit | 89,442 rows | 62,949 | 79, 71, 77% |
| table write, a row a commit | 2,695 rows | 1,513 | 55, 56, 57% |
| table read, a permit a row | 2,060,011 rows | 528,045 | 27, 26, 32% |
| cache hit | 27,436,744 | 702,184 | 2, 3, 4% |

"Without" is the plain Kafka client, JDBC driver or Caffeine cache; for exports it is the same code with a guard
that permits everything. The exports stay within 5%, and the queue does not: the guard adds about 0.65 µs to a job in a
batch and 1 µs to a job with its own permit, which is 5% of jobs that take 13 and 20 µs.

### A storm with faults

`examples/pipeline/run storm` drains 2 million Kafka messages for 400,000 grants through four importers and four
view builders on two hosts, during 667 revokes a second. With 1.8 million still queued, one importer is frozen for
7.5 s and the other host is cut off for 6 s. Commits are timed by PostgreSQL's commit timestamps, and reads at the
reader, which asks for patients around the moment of their revoke. Kafka 4.4, PostgreSQL 15, the log and the workers shared
the cores given, on a 32-core virtual machine whose other cores and disk were busy. These runs are of release 0.1.0.

| figure | 8 cores, three runs | 6 cores, one run |
| --- | --- | --- |
| seconds to drain both queues | 101, 97, 76 | 114 |
| revokes, all with complete receipts | 67,646; 65,052; 50,960 | 75,886 |
| call to acceptance: median | 19, 17, 11 ms | 27 ms |
| the same: p99; longest | 703, 658, 621 ms; 1.3 s | 4.3 s; 5.0 s |
| call to complete receipt: median | 102, 95, 58 ms | 122 ms |
| the same: p99; longest (the cut-off sets the tail) | 3.7, 3.8, 3.8 s; 4.7 s | 4.4 s; 5.1 s |
| row versions committed | 3.5, 3.5, 3.6 million | 3.5 million |
| of those, after a receipt's last stale moment | **0** | **0** |
| reads of a grant after its receipt | 4,652; 4,594; 5,573 | 3,779 |
| of those, answered with its data | **0** | **0** |
| last bytes after the bound; revokes given up; valid imports lost; workers killed | **0** | **0** |

On 6 cores the log is short of CPU, and acceptance can take seconds. Give log nodes cores of their own.

`StormIT` runs a small one, and shows that the same checks fail for the pipeline without the guard.

### A late import

`examples/pipeline/run late-import` holds an import in Kafka for 30 minutes. Meanwhile the grant is revoked and its
data purged. Kafka's cleaner, `VACUUM` and the log's snapshot remove the markers and the revoke's entry, which the
run confirms by reading the topic, the heap pages and the Raft entries. Everything restarts, and the grant is made
again. `LateImportIT` does the same without the wait.

| the old import is delivered | with Fenceline | without |
| --- | --- | --- |
| while a deletion marker exists | nothing readable | nothing readable |
| after compaction, 30 minutes late | nothing readable | **the record and its derived mean are back** |

## From the performance page
The machines had 8 cores unless a row says otherwise. Figures are of commit 17b3e69; those marked ‡ are of f2e47c7 or
shortly before, and those marked † of the first build.

### Faults at full size
One run each.

| workload | result | target |
| --- | --- | --- |
| `full-cut-off`: the largest app revoked | complete 7 after its last open effect | 100 |
| the same: log cut off for 60 s | 99% work after 258, all after 263; no election; nobody killed | 1,000 and 5,000 |
| the same, over the whole run | renewals and resumes peak at 1.6 times normal | 2 times |
| `full-leader-loss`, with 10 million grants: the leader's disk stalls; it is paused, cut off and killed; then three nodes against two, 40 ms apart | no valid job refused; accepts stall 649 at most; every receipt within 752; requests peak at 1.5 times normal | 1,000 |
| `bench fenceline-overload`: 750,000 revokes a second offered; 4,000 guards in 16 processes; just before 4a31d75 | 195,000 a second done, each within 472; the rest refused, in 22 at the median and 190 at most; no single revoke refused and no lease lost | |
| the same | 11% of the 200 grants and lookups a second were refused, and 74% of the batches | revokes first: true only of single ones |
| `full-everything`‡ | every receipt within 4,492, every acceptance within 636; 120 workers killed at a deadline | 5,000 |
| the same | 0.13% of healthy components shown as fenced | 0.1%: missed |

![Working components and the log's load through a cut-off](cut-off.svg)

Restarting an agent without a [standby](../docs/agent.md) holds receipts for 1 to 3 s.† [Overload](../docs/api.md) is on the API's page.

### Many agents
`fenceline bench fleet-hosts` and `fleet-revoker` ([how](../docs/outages.md)): 5 log nodes and 667 revokes a second, one run each. A machine's
agents and guards share a process. This table has 16 host machines, 2 million grants and 20 s of revokes.

| agents | guards | complete, p50 / p99 | cores of the busiest log process, and of all five |
| --- | --- | --- | --- |
| 16 | 4,000 | 15 / 41 | 1.6 and 4.1 |
| 512 | 5,120 | 30 / 48 | 1.5 and 6.2 |
| 4,000 | 40,000 | 98 / **176** (target 200); 102 / 144 in the 10 s after the cold start below | 1.7 and 7.3 |
| 4,000, as if embedded | 4,000 | 114 / 277† | 2.4 and 10.2 |

The next has 4,032 agents and 40,320 guards on 64 machines, and 10 million grants. "Relays" means one on each machine. No cut had an
election or a second expiry, requests peaked at 1.06 times normal, and revokes sent during a return were complete within 290.

| cut-off | | 99% of guards work after (target 1 s) | all after (5 s) |
| --- | --- | --- | --- |
| 60 s | direct | 0.40 s | 0.48 s |
| **10 minutes** | relays | **0.56 s** | 0.68 s |
| 19 s, with 400,000 revokes in bulk | relays | 0.66 s | 0.74 s |
| 13 s, with about 300,000 in bulk | direct | 1.06 s: **missed** | 1.10 s |

![4,032 agents through a cut-off of ten minutes](fleet-cut-off.svg)

**After a long outage, a fleet of this size needs relays to meet 1 s.** The benchmark also needs the cores: each agent spends tens of milliseconds on
its catch-up, and here 63 share a machine. With 125 on each of 32 more heavily shared machines, and shortly before 17b3e69, 400,000 revokes took
1.7 s with relays and 2.5 s without. Among 100 million grants they are 35% more bytes, and take one agent about 70 ms to apply.

| other events, with 4,000 agents and 2 million grants | result |
| --- | --- |
| a cold start, each agent needing a table with 2.3 million revokes; 16 machines, direct | 99% work after 8.5 s and all after 8.8 s, no election; 2 guards stopped again briefly. The median agent took 3.1 s to start and connect, and 0.9 s more to get a lease |
| three nodes against two, 40 ms apart, with the leader among the two; 16 machines | no guard stopped; slowest accept 968, slowest receipt 2,157 |
| the leader killed; 32 machines, just before 4a31d75 | no guard stopped; slowest accept 726, slowest receipt 1,128 |
| then, without that node, three cuts of 6 s, 3 s apart | 99% work after 1.14 (**missed**), 0.84 and 0.72 s; slowest receipt 4,794 |

### Throughput and checks
From here on, every figure that is not marked † is ‡.

| what | command | result | target |
| --- | --- | --- | --- |
| batch revokes with complete receipts; 3 nodes and 100 guards on one 32-core EPYC, skewed keys | `bench fenceline-peak --grants 15000000 --revokes 4000000` | 313,000, 326,000 and 330,000 a second | 150,000 |
| an app's 10 million grants; one machine | `bench fenceline-app` | 24, 37 and 55; other revokes not held up† | 100 |
| a new host at 100 million grants, from the agent's start to a guard's lease | | 5.0, 5.7 and 6.7 s† | 10 s |
| a 4,000-component receipt fetched over HTTPS and verified; 3 nodes on one 32-core machine, 100 receipts after 30 | | p50 62, p99 88; the first 787† | 100 |
| loading 100 million grants, six runs | the drill's set-up | 105 to 117 s | |
| the table | | 4 bytes a grant, and 4 MB | 4 bytes |

Over a 30-minute storm of 1.2 million revokes (40 components, one machine), an agent's memory stayed near 290 MB and a
component's at 64 MB, and the Raft directory went up and down between 43 and 193 MB.† A log node is **bounded, but not flat**
in that time, because it keeps idempotency keys: after the fifth minute its 1.2 GB of memory grew by 19 to 31 MB, and its ledger
from 16 to 57 MB. Over 60 million requests the keys level off at 1.2 to 1.6 GB of disk and 326 MB outside the heap.

### Beside the peers
[Peers](../verification/bench/README.md) has the method and what favours whom. etcd had 3 members, and no TLS. Rows with three runs alternate the two
sides on the same machines.

| job | peer | Fenceline |
| --- | --- | --- |
| receipt p99, 4,000 components each acknowledging; other machines of the same kind | etcd 3.4.16: 1,547 at best of three settings | 37 to 51, with 5 nodes |
| batch revokes a second, 3 nodes on one machine | etcd 3.4.23: 225,000 to 232,000 puts | 313,000 to 330,000: **1.4 times, not 2** |
| one check, p50, 3 runs† | Valkey 92 to 96 µs | 1.4 to 1.8 µs |
| screening 2 million jobs, 3 runs† | Valkey 1,050 to 1,180 | 35 to 52, on one core |

What limits the batch rate is not known.

### On one machine
| workload | machine | p99 to a complete receipt |
| --- | --- | --- |
| `small-storm` | 32 cores | 23, 28 and 33† |
| `small-storm` | 8 busy cores | 133, 151 and 186 |
| `box-storm` | 32 cores | 85, 92 and 96 |

The last two leave the machine short of CPU. **Give log nodes cores of their own.**
