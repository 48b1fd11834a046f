# When log nodes are short of CPU

## The problem
The pipeline's storm gave up on 4,845 revokes on an 8-core machine, with a median of 9 s before acceptance.
Three new nodes, an agent and a client on four cores, at 667 revokes and 222 grants a second, did the same: a median
of 9.3 s in the first 10 s. That was the bench for what follows. The cores were a busy virtual machine's, whose speed
varied twofold within the hour, so only large differences mean anything.

## The cause
Per-thread times from `/proc/PID/task/*/schedstat` and async-profiler pointed at the compilers.
The optimising compiler took 39% of a new leader's CPU, and the quick one 9%. Every busy thread spent four to six times as
long in the run queue as on a core. So the one quick compiler fell behind too, and a third of the API thread's samples
were in the interpreter. A thread that gets a fifth of a core has 300 µs for a revoke, and a request cost it over 400 even when
compiled by the quick compiler. No backlog made that less, since each request had its own HTTP/2 stream, headers and token check.

## What was tried
Median time to acceptance in the first 10 s, in seconds, one run each unless there are two figures.

| code | JVM | result |
| --- | --- | --- |
| old | as it was | 9.3 |
| old | G1 with huge pages | 6.3 |
| old | an AOT cache with profiles, trained for 30 s | 6.3 |
| old | the optimising compiler at `SCHED_IDLE`, or at nice 12 | 6.6, 5.1 |
| old | less inlining | 4.7 |
| old | the quick compiler alone | 1.2 |
| [call streams](call-streams.md) | as it was | 4.5 |
| and two open rounds, BoringSSL | as it was | 3.2 |
| the same | one optimising thread and less inlining, four variants | 0.5 to 1.7 |
| the same | that, with higher thresholds for either compiler | 1.9, 2.9 |

- **The quick compiler alone** is the best start and the worst steady state: 24 ms against 11 after 30 s.
- **An idle-priority compiler** leaves the code in its slow profiling form. After 30 s the p99 was still 358 ms.
- **The AOT cache** gained less than three options did, and needs a training run for each JDK build.

We chose one optimising thread with `FreqInlineSize=50` and `InlineSmallCode=500`. In 10 s runs from a cold start, batch
revokes also rose, from 139,000 and 155,000 a second to 175,000 and 182,000. What less inlining costs a node that has
run for hours was not measured.

## Rounds
On loopback every entry was a round of its own, 1,050 a second, and the threads that carry rounds used over half of the nodes' CPU.
With 1, 2, 3 or any number of rounds open, four cores gave medians of 17, 15, 18 and 19 ms, and eight gave 3.3 ms for two
against 3.7. That is within the noise, but two costs nothing, and it bounds the syncs and packets where a round is slow.
Spacing rounds 2 ms apart (e71f5fe, removed in ec86b63) saved 15% of the CPU and added 1.2 ms to the median; 3 ms saved 25% and
added 1.9. Acceptance already misses its target, so it went.

**The limit on open rounds is gone** (removed in 17700a26). It went from two to five to sixteen, each time with a gain, and never showed one over having none.
So is the rule that a node which started in the last 30 s campaigns last (removed in ae66ea19): it answered one stall of 1.3 s, and came with other changes.
Both were taken out together and compared on a quiet 32-core machine: five nodes, 667 revokes a second for 27 s, the leader restarted at 19 s and the next
one killed at 24 s, three runs of each in turn. The rounds bear on the median and the rank on the slowest receipt.

| receipt, ms | p50 | p99 | slowest |
| --- | --- | --- | --- |
| with both | 7.7, 7.9, 6.8 | 183, 187, 186 | 323, 398, 352 |
| with neither | 8.2, 7.4, 7.7 | 249, 166, 227 | 359, 338, 357 |

The restarted node won only in the last run without the rank, so that is one sample of the case that the rank was for, and at a small size.

## Result
Old and new side by side or in turn; the new code has other changes of the same day in it.

| case | old | new |
| --- | --- | --- |
| the bench, median acceptance in the first 10 s | 12.6, 5.6, 17.3 s | 0.21, 0.22, 2.7 s |
| the same, from 20 to 30 s | 13.0, 0.06, 14.7 s | 14, 18, 22 ms |
| `small-storm` on 8 cores with both compilers, p99 to a receipt | 189, 1,964, 253 ms | 133, 186, 151 ms |
| the pipeline's storm on 8 cores, p99 to acceptance, one run | 2,856 ms | 641 ms |

The old code did not give up in that pipeline run, so the original failure was matched only on the bench.
A node at the storm's rate still uses about a core here, in thousands of wake-ups a second, and its first seconds are slow.

## Under overload
Five times the peak, offered as batches, held single revokes for 4.1 s at the median, though the log refused the excess.
Singles waited behind five batches, and a client's window of 512 then passed too few of them. With two batches let in
while singles are coming, the median is 0.3 to 0.45 s, and no fewer batches are accepted.

`bench fenceline-overload` then lost 71 and 87 of 1,500 batches to closed connections. The JDK's client resets an upload that is refused
early, and Netty closes a connection after 200 resets in 30 s, along with the calls on it that had been accepted. With 500 allowed a second, none was lost.

## A slow restart
`ManyMachinesIT` once left receipts open because its nodes took 40 s to come back. It was run on 8 cores beside busy loops, with each JVM
logging its class loads. The gate and the election were not the cause: from open gates to a leader took 1 to 5 s. One node spent 30 s before loading its first class.
ZGC commits the initial heap at once, by default 1/64 of the machine: 2 GB here, and 2 to 7 s of kernel time even with no busy loop.
`bin/log-node.options` now makes it a thousandth.

| case | before | after |
| --- | --- | --- |
| `fenceline log` until it serves, no busy loops, median of 7 | 3.85 s | 3.17 s |
| 16 busy loops, three runs each in turn: a node's time before its first class | 2.3 to 21 s | 0.2 to 1.7 s |
| the same: the gap in acceptance | 38.6 (failed), 33.2, 33.8 s | 32.6, 31.4, 33.6 s |
| 32 busy loops, one run | failed | failed |
| `small-storm` on new nodes on a busy machine, p99 to a receipt, 6 and 9 runs | 97 to 190 ms, median 120 | 94 to 189 ms, median 146 |

That removes the long tail, and little of the bulk. Of the 31 s in one run, about 6 went on the test's killing of its four drill processes and 11 on starting them
again, each with a 2 GB heap of the test's choosing. The node then took 10 s to reach its gate: about 3 s of one core for loading 10,000 classes, with no hot spot.
Loading TLS, logging and the certificate parser on threads of their own gained nothing under the busy loops (8.6 s against 8.4), and was dropped.
A class archive is the remaining lever, and was not tried. The heap now grows during a node's first requests; the last row is too noisy to show what that costs.

## Wrong guesses
- **A router or signing.** There is no router, and a compact receipt is not signed. Retries were not counted.
  The leader's 2 s limit on its own calls could have fed a backlog, so it is now 10 s, but it was not caught doing so.
- **That limiting open rounds would cut the CPU.** A starved node's time goes into run queues before and after the commit,
  so its rounds stay short and many.
