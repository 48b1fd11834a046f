# Where a cold start's time goes

The aim was an acceptance within 4 s of starting every log node after all were killed under load. At 100 million grants it now takes **3.1 to 4.5 s** in the drill, so the aim is met in half of the starts.

## A first measurement, on a busy machine
Three nodes, 200,000 grants, and a client that keeps sending and retrying, on one 32-core machine with a load average of 115 to 175. Wall times there say little, so the table also has the
CPU time of the new leader up to its first acceptance. Each figure is one run.

| | to an acceptance | CPU |
| --- | --- | --- |
| 6,000 revokes a second, with the JVM's ahead-of-time cache | 10.3, 11.4 s | 11.1, 12.8 s |
| Without that cache | 8.4 s | 10.7 s |
| With only the quick compiler | 7.6 s | 9.2 s |
| With a snapshot every 4 s, and not 15 | 15.1, 6.4, 11.4 s | 13.1, 7.3, 8.4 s |
| 667 a second | 11.7, 5.5, 15.5 s | 9.5, 6.7, 11.8 s |

- Before the API answers, a node uses 5 to 6 CPU-seconds with the cache and 8.4 without. Only 1.1 to 1.4 of them are on the main thread, where reading keys had half of the samples.
- Compilers take 2 to 3.7 s in all. Replay takes 0.4 to 1.7 s of the core's thread and up to 0.7 s of the history's, depending on how old the snapshot happens to be.
- Links between the nodes, with their TLS handshakes, take 0.8 to 2.3 s.
- The start gate opens 0.4 to 1.7 s after the snapshot is loaded, and a leader is usually there 0.5 to 1.6 s later. In three runs of eleven it took 3.5 to 7.3 s, which I did not explain.

## What follows
No one part is most of it, and a ninth of the revokes hardly helps. So replay is not the main cost, which I had expected it to be. More snapshots saved about 3 CPU-seconds in two runs of three, but each flushes the stores
while revokes flow, and this machine could not show what that does to receipts. Doing without the optimising compiler would slow every later second. Neither was kept.

## At full size
Five nodes on four-core virtual machines held 100 million grants, a snapshot of 2.4 GB, and took 667 revokes a second. They started from the ahead-of-time cache, with their files in the kernel's cache.
The machines' speed drifted by a third within minutes. A minute into the storm, starts took 4.1, 3.7 and 4.0 s. Ten minutes later they took 4.5 and 5.0 s, because the cells had spread over all of their pages.
These are wall times from async-profiler, one start each.

| step, in order | before, s | after, s |
| --- | --- | --- |
| The JVM, the command line, keys and RocksDB's library | 0.9 | 0.9 |
| Checking the snapshot's files and the log | 0.7 | 0.3 |
| Loading the cells | 2.1 | 1.2, with the storm 20 minutes older |
| Handshakes, the start gate and the election | 0.4 | 0.4 |
| Replay, for up to 15 s of entries | 0.2 to 1.6 | the same |
| The new leader's first acceptance | 0.2 to 0.3 | the same |

- **The files are checked on every core,** when a node loads them. Taking a snapshot still uses one, since the node is serving then.
- **Pages of cells are read as a stream, on every core.** Protobuf's parser made a growing list of 65,536 numbers for each, nearly all zero. Packed pages would be quicker still, but would change the rows' format.
  With both changes, starts in turn took 3.7 s, 4.7 s without them, and 3.7 s.
- **The rows of changes are parsed joined,** which took 169 ms against 315 for 1.4 million of them. Merging each into one builder was tried first, and never finished, since each merge copies the list.

`medium-cold-start` then gave 4.5, 4.5 and 3.7 s in one run, and 3.8, 3.1 and 4.3 s in another. After an hour of the storm, when there are most rows of changes, single starts took 3.8 to 5.1 s.

| also tried | seconds to an acceptance |
| --- | --- |
| Shenandoah with huge pages; G1 with huge pages; ZGC, in the same minutes | 4.3, 4.5; 5.8, 5.6; 4.5, 5.0 |
| A cache without linked classes, in the hope that it would hold the lambdas | No difference: 1,200 lambdas were still made at each start |
| Six compiler threads; only the quick compiler; neither | 7.0; 4.4; 4.3 |

What is left is replay, which has to wait for a leader, and so cannot overlap with the rest. Snapshots twice as often would halve it, but a node keeps only the entries since its previous snapshot. A node that
was down for 8 s would then need the whole 2.4 GB sent to it, so that was not built. Nodes that are killed again before their first snapshot replay more each time: starts that were 16 s apart took up to 6.4 s.

## Work that no start needs

Three small nodes on four cores took 4.0 to 4.6 s. A log of class loads showed 0.45 s in encrypting the API's key for a store that never
leaves memory, and 0.35 s in verifying Bouncy Castle's signed jar. The first is gone, and the second runs on another thread. The gain was not measured.

## Did dating the grants slow it?
[The last check](missing-data.md#the-final-round) had a cold start of 12 s, where its first round had none so slow. The log's only change between them was that it dates each grant.
So eba5713f and 9a598b6f took turns on one 32-core machine. The workload was `medium-cold-start` with 3 million grants, 500 new ones a second, and 30% of the revoked granted again. All six runs held.
Each figure is one fault's slowest receipt in seconds, which includes the 2 s for which the nodes are down.

| run | eba5713f | 9a598b6f |
| --- | --- | --- |
| 1 | 5.9, 10.8, **28.0** | 5.3, 6.3, 6.2 |
| 2 | 5.9, 5.8, 5.8 | 6.4, 6.2, 6.5 |
| 3 | 5.9, 6.0, 6.3 | 6.3, 6.3, 6.0 |

The dates are not the cause. But the very first run had one stall of acceptance of 23 s, and **its cause is not known,** since its logs were not kept. The median receipt fell from run to run whatever the commit,
through 2,450, 264, 55, 7, 7 and 7 ms. That suggests the new machine's first use of its memory or disk, and does not rule out a fault in a restart.
Three more runs of 9a598b6f on another machine did not repeat it: their nine faults took 5.0 to 6.6 s.

## Another look
The aim of 4 s is **still missed,** and no start was timed on a quiet machine. One start of three nodes on four shared
cores, with 300,000 grants, one host and 667 revokes a second, took about 11 s under a profiler.

| step | seconds | share of the first 7 s of CPU |
| --- | --- | --- |
| The JVM, the stores and the snapshot | 3.9 | 18% on the main thread, and 14% in preloading |
| The gate and the election | 1.0 | |
| The replay | 4.9 | |
| The first acceptances | about 1 | |
| Compilers, throughout | | 31% |

- **The replay was of small entries,** about one for each revoke and one for its seal. A log counted as busy only by
  bytes, so this one took its snapshots 11 to 15 s apart. An entry now counts as 400 bytes more, so 5,000 of them bring a
  snapshot after 3 s. A wide fleet's beat makes too few entries for that to change its snapshots. The start was not timed again.
- **Replaying before the election** would hide a second of it. Each entry's `settled_index` says what was committed, so a
  node could apply that far by itself. It was not built. The library takes a commit index only from a leader, and a
  made-up one would depose the real leader. Going round the library has a trap: after an operator has started the log from
  some of its nodes, an absent one may hold committed entries that the rest have overwritten.
- **Unpacking RocksDB's library** is an eighth of the main thread, and could go to the `Preloader`.

## The signed jar held up every thread
Verifying Bouncy Castle's jar on another thread had not hidden it. A wall-clock profile showed the main thread blocked for nearly a quarter of its start, inside picocli's search for a Groovy class.
Any search that reaches that jar waits for its lock. So reading a credential no longer uses that library, and only issuing one does. RocksDB's library is now unpacked while the keys are read.
It was first in the `Preloader`, but a node that refuses its configuration would then exit in the middle of loading C++, which I judged could crash it.

One node of each build started at the same moment on the same ten crowded cores, eight times. The new one served sooner in all eight. The two changes were not timed apart.

| medians | to serving, s | CPU, s |
| --- | --- | --- |
| before | 3.02 | 4.24 |
| after | 2.60 | 3.91 |

Three empty nodes on six crowded cores took 4.7 to 6.3 s to an acceptance, and starts in turn could not tell the builds apart. **The aim of 4 s is not shown to be met.** No start at full size was timed.

What is left is flat. Of a node's CPU in its first seconds, a third is the compilers', a fifth is loading classes, and a tenth is linking some 1,200 lambdas, which the cache does not hold here. The largest single
parts are Jackson's first mapper, Logback's XML and the JDK's table for P-256, at 0.06 to 0.11 s each. The API is built only after the log has opened, and takes a third of `Server.start`, so overlapping those two is the next step.
