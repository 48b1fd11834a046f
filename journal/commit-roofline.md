# What is left between the commit and its roofline

## The figures
Release 0.4.0 and 572e0c0a ran in turn on a quiet machine of 32 cores, once each, with `verification/bench/suite`. The second has
[one sync and fewer hand-offs](one-sync.md), and [cached blocks](cached-blocks.md). Every node was under a minute old. **Each target was missed.**

| | 0.4.0 | 572e0c0a | floor | target |
| --- | --- | --- | --- | --- |
| A lone revoke after only 1,250 others, p50 / p99 ms | 9.3 / 15 | 8.3 / 22 | 1.6 | 4 |
| Bursts of 1,000 every 100 ms | 27 / 40 | 27 / 98 | 4 | |
| The drill `small-bursts` | 20 / 41 | 19 / 55 | 4 | p99 20 |
| The log's cores with 200 agents and 10 revokes a second | 3.0 | 2.2 | | 0.5 |
| CPU for an operation at the national peak, ms | | 0.37 | | 0.15 |

The cores include the compilers, which were still at work.

## The worse tails
Each of the first three runs had one stall of about 65 ms, which 0.4.0 had not. I suspected the frequent snapshots, and then the tail's move into the database.
The machine at hand was too busy to show such a stall in any time. So a profile was searched for long runs of samples on one thread. Each node had one
of 72 to 90 ms on the JVM's own thread, 30 s after its start, just as it began a flight recording for its record of stalls.
That now begins only after a first stall.

## Why the rest did not move
A lone revoke passes through about 27 threads' wake-ups in a row, and now waits for the disk four times where it was ten. Eight of each commit's are fixed by
the library's three queues and by Netty, which writes only on a connection's own thread. In a log that is nearly idle, the links between nodes take a third of the CPU.

This is the mix of the national peak, at a quarter of its rate on four busy cores.

| threads | share of the nodes' CPU |
| --- | --- |
| Links between nodes | 17% |
| The core | 16% |
| Reading ahead, and the library's thread that applies | 15% |
| Writing, flushing and compacting rows and history | 8% |
| The API | 9% |
| The log's disk | 8% |
| The history's writer | 8% |
| The compilers; the collector | 7; 3% |

No function has over 3%, so more trimming will not close a gap of 2.5 times. These would change the shape, and none was built:

- **Links that write on the caller's thread.** That takes two wake-ups from each commit, and about half of the links' work. It replaces the
  transport that every test of faults rests on.
- **One entry, one key range and one answer for a burst.** A single revoke is an object in seven stages. An earlier trial with the batch call in its place took 30% off a burst.
  It changes the formats of entries and of call streams.
- **A longer beat at the peak.** The links and the disk cost the same for any small commit. A beat of 5 ms would save perhaps a fifth, and add 1.5 ms to the median.
