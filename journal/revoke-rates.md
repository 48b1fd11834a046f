# Revokes a second, and who gives way

## The problem
The aims were 100,000 single revokes a second, each with its receipt, and twice etcd's batch rate. Batches ran at about 320,000 a second, for no known reason.
Under overload, 74% of batches of revokes were refused while 89% of grants and lookups passed.

Figures are from one 32-core EPYC virtual machine that held 3 log nodes, 4 agents, 100 guards and the benchmark, with TLS and fsync on.
Each row is one run. CPU is read from `/proc` for each thread, and profiles come from async-profiler on a busier machine of the same kind.

## Single revokes
`bench fenceline-singles --every-ms 0`, for 8 to 10 s after a warm-up of 14 or 15.

| | revokes a second | complete, p50 / p99 (ms) |
| --- | --- | --- |
| Before, one client, 4,000 open | 64,000 | 51 / 119 |
| Before, one client, 16,000 open | 70,000 | 222 / 297 |
| **After, two clients, 12,000 open** | 125,000 | 89 / 205 |
| The same with the JVM's default inlining and 8 compiler threads | 140,000 | 80 / 146 |

One client has one connection, and so one event loop at the leader. That loop took 10.7 µs a revoke, with no hot spot: 18% encoding JSON, 11% building receipts, 12% reading requests.
It was 75% busy at 70,000, and the pacing of receipts makes it rest. So **one client cannot reach 100,000**, and the benchmark got `--clients`.
The rows above do not separate the second client's gain from that of these changes, which a profile chose:

- Recent idempotency keys were a linked set of boxed longs, 15% of the core thread. They are now one array of counts by hash.
- Rows were read in tasks of one to three items, and are now read in slices of 16. The pool took 30 µs a revoke at the leader, and then 18 at a follower.
- An entry rewrites the row of each app that it names. Merged writes now put each row once.
- A batch's key was hashed on the core thread, 13% of it. That now happens with the reads.

The next limit is the thread that writes rows, 74% busy at 125,000 and nearly all in the memtable's skip list.
The [limits on inlining](starved-nodes.md) cost about 11% here. They stay, since they are there for a node's first minute.

## Batches
`bench fenceline-peak`, with 4 or 5 million grants and as many revokes. etcd 3.4.23 took 241,000 puts a second, so the aim was 482,000: **missed**.

| | revokes a second | leader's core thread | leader's pool | leader in all |
| --- | --- | --- | --- | --- |
| 8 callers | 281,000 | 59% | 3.8 cores | 7.4 cores |
| 16 callers, batches of 10,000, intake cap 160,000 | 318,000 | 67% | 4.2 | 9.9 |
| 32 callers, after the changes above | 319,000 | 57% | 4.7 | 10.1 |

Neither callers nor the cap is the limit, and no one thread is. With 8 callers the core thread is idle 40% of the time, since a call's seal queues behind the other
callers' batches, and they then all start together. With more, the leader alone uses 32 µs of CPU a revoke, and a follower used 85% of the leader's in profiled runs.
Three nodes on one machine would so need about 41 cores for 482,000, and there are 32. Half of it is the pool, and 65% of that is RocksDB reading the patient's row, which every node does.
etcd's benchmark rewrites neighbouring keys and reads nothing.

| option | |
| --- | --- |
| Memory-mapped reads | The pool fell from 9.4 to 7.5 µs a revoke on the busier machine. Not kept: it is not enough, and a disk's read error would become a crash with no message |
| The leader puts grant numbers into the entry, so that followers read nothing | Not built. It would save about a quarter of the three nodes' CPU, and changes the log's format |

## Overload
A batch of revokes that did not fit was refused at once, and while single revokes came its budget (25,000) was below that of grants (30,000). So grants always fitted.
Now such a batch queues at the leader, and grants and lookups are refused while it waits for the log. They still pass while it waits only for a large fleet, as refusing them would not help it.
With 750,000 a second offered to one node, 73% of batches and 99% of grants and lookups were refused, and no single revoke. The price is that a bulk revoke at full speed holds up grants and lookups until it ends.

## Mechanisms, each by itself
| bursts of 1,000, every 100 ms for 8 s | complete, p50 / p99 (ms) |
| --- | --- |
| As it was, two runs | 24.7 / 41.8 and 24.8 / 51.7 |
| The client does not wait 10 µs to fill a group | 23.4 / 41.6 |
| The leader does not join groups | 23.1 / 36.5 |

The client's wait gained nothing, and is gone. Joining gains nothing for full groups either, but it is there for callers that send revokes one by one.
With groups of one, on the busier machine, the core thread took 10 µs a revoke with it, and 26 without, which filled the thread. It stays.

The urgent commit notice was not measured by itself. It matters only when followers feed hosts across a real network.

## Wrong guesses
- **That the core thread limited batches.** It is the largest serial cost, 2 µs a revoke, but it was never over two thirds busy.
- **That the intake cap did.** Raising it from 60,000 to 160,000 gave the same rate as more callers.
