# How far the feed is from its floor, and what each part gains

[A later entry](answers-clock-the-feed.md) replaces the prices below, and shows that single revokes were not near their floor.

## The problem
The wide fleet's p99 is 65 to 107 ms, against a target of 60. Its mechanisms had mostly been measured in the order in
which they were added, so some might no longer gain anything. And nobody had worked out how much room was left.

## The roofline
A receipt needs ten messages one after the other, and two syncs. They are the request, the append and its answer, the
notice of the commit, the feed, the report, its forwarding, the seal's append and its answer, and the reply.

| a single revoke on 200 hosts, ms | p50 | p99 |
| --- | --- | --- |
| Five round trips of 2.5 ms, and two syncs of 1 ms | 14.5 | |
| That, and a follower's 50 sends of 26 µs | 16 | |
| A C program that sends and gathers through the test machines' tunnels, and 12 ms for the rest | 24 | 39 |
| [The product](request-pacing.md), outside bursts | 31 | 48 |

So a single revoke is within about a quarter of what those machines can do, and the pacer's mean wait of 5 ms is most of
the gap. Only taking a stage away would gain more, and [each way to do that](receipt-latency.md#what-is-left) gives up a
promise.

A burst is not near its floor. The hardware's costs below are medians from a C program and `openssl speed`, on a busy
32-core EPYC virtual machine. The product's are from [a trace](cheap-bursts.md#where-the-time-is-now) on such a machine.

| µs for each revoke of a burst | the hardware | the product |
| --- | --- | --- |
| Write and parse the request | under 0.1, to copy and encrypt about 100 bytes | 3.8 |
| Read the patient's row and the key | 1.3, for one `pread` from the kernel's cache | 13.4, on many threads |
| Propose and apply it | about 0.5, if that is five misses of the cache | 5.9 |
| Hash it for the history | about 1, for four short SHA-256s of 0.24 | 7.5, mostly beside the rest |
| Write and read the answers | under 0.1 | 4.2 |

A burst of 1,000 could therefore take about 3 ms longer than a lone revoke, and it takes 13 to 14 ms longer. On the
test machines it adds 20 to 60 ms to the p99, so **this is where the target is lost.** No one row is the cause, and
[the small changes](real-bursts.md#not-taken) are used up. What is left is a redesign that keeps a burst in flat arrays
from the caller to the history, with binary lines and with the patients' index in memory. It would change the call
stream, the log's entries and the rows. It was not built.

## Each mechanism by itself
Commit 472c1255 turns off the mechanism that `FENCELINE_WITHOUT` names, and b4d7b16e removes the switches. "No price"
is 1 µs for a primary's feed, and "no backup" is a backup that feeds 25 times less often.

`verification/bench/fleet` ran each variant three times in turn, for 8 s, on 32 cores with nothing else of ours. It has
no network to fill. Every receipt was complete and right. Other tenants disturbed the first runs at 16 and 200 agents,
and the third at 1,000.

| agents | variant | complete, p50 | complete, p99 | the log's cores |
| --- | --- | --- | --- | --- |
| 16 | **as it is** | 14.2, 5.6, 5.5 | 31, 12, 12 | 10.1, 8.7, 8.7 |
| 16 | no pacer | 10.8, 8.1, 5.6 | 22, 15, 12 | 10.3, 9.8, 8.9 |
| 16 | the leader feeds no host | 7.7, 7.9, 6.7 | 19, 16, 14 | 11.7, 11.2, 10.4 |
| 16 | no price | 7.2, 5.6, 5.8 | 15, 12, 12 | 10.2, 9.3, 8.9 |
| 200 | **as it is** | 18.1, 17.1, 17.5 | 32, 26, 27 | 6.8, 6.5, 6.5 |
| 200 | no pacer | 18.0, 12.4, 11.8 | 32, 25, 23 | 12.7, 11.0, 11.1 |
| 200 | no price | 18.2, 17.0, 17.5 | 28, 26, 27 | 6.9, 6.5, 6.3 |
| 200 | no backup | 17.7, 17.0, 16.7 | 26, 26, 26 | 6.3, 6.2, 5.9 |
| 200 | no wait for answers | 16.8, 18.3, 16.8 | 26, 28, 25 | 6.3, 6.8, 6.3 |
| 200 | reports forwarded at once | 17.2, 17.7, 15.6 | 26, 27, 24 | 6.8, 6.8, 6.1 |
| 200 | roll-call reports after 20 ms, not 50 | 17.8, 17.8, 15.8 | 29, 28, 25 | 6.9, 6.8, 5.7 |
| 1,000 | **as it is** | 41.0, 30.1, 38.4 | 66, 52, 69 | 7.1, 5.7, 6.6 |
| 1,000 | no pacer | 44.2, 33.9, 51.4 | 69, 59, 103 | 9.7, 8.8, 8.8 |
| 1,000 | no price | 29.1, 27.2, 70.6 | 44, 45, 174 | 5.9, 5.6, 6.6 |
| 1,000 | no backup | 27.9, 25.0, 47.0 | 45, 40, 207 | 5.4, 5.6, 6.2 |
| 1,000 | no wait for answers | 28.1, 34.8, 29.9 | 44, 49, 50 | 5.6, 6.1, 5.8 |
| 1,000 | reports forwarded at once | 27.4, 27.7, 76.8 | 46, 43, 130 | 5.8, 5.8, 7.6 |
| 1,000 | roll-call reports after 20 ms, not 50 | 28.3, 27.7, 36.9 | 43, 43, 58 | 5.7, 5.6, 6.2 |
| 1,000 | feeders gather nothing | 32.7, 25.4, 28.9 | 56, 38, 55 | 8.5, 7.4, 7.9 |
| 1,000 | no limit on reports | 26.6, 33.8, 59.6 | 42, 50, 89 | 5.5, 6.3, 6.6 |

At 1,000 agents the unchanged code always ran first, and was slower than most variants, including those that change
next to nothing. So those rows rank only CPU, and the order should have been rotated.

The simulator has a network to fill, and no CPU. It ran `PacketLimitTest`'s storm with three seeds, at 40,000 packets a
second for each log node unless a column says otherwise. Each cell is the range of the p99, in simulated ms.

| variant | 240 hosts | with a path stalled | at 12,000 packets | 600 hosts | 1,000, with feeders |
| --- | --- | --- | --- | --- | --- |
| **as it is** | 36 to 37 | 65 to 69 | 920 to 1,074 | 52 to 55 | 45 to 50 |
| no pacer | 30 to 31 | 60 to 63 | 1,213 to 1,383 | 43 to 46 | 38 to 39 |
| no price | 36 to 37 | 67 to 70 | 1,459 to 1,636 | 51 to 141 | 40 |
| no backup | 35 | **396 to 432** | 716 to 913 | 49 to 51 | 46 to 48 |
| no wait for answers | 36 to 37 | 65 to 70 | **1,819 to 1,923** | 54 to 56 | 44 to 48 |
| reports forwarded at once | 48 to 49 | 71 to 78 | 2,695 to 2,871 | **341 to 384** | 44 to 47 |
| roll-call reports after 20 ms | 36 to 37 | 66 to 70 | 939 to 1,033 | 52 to 57 | 45 to 49 |
| feeders gather nothing | | | | | **63 to 74** |
| no limit on reports | | | | | 41 to 45 |

- **The pacer** saves 40% of the log's and the agents' CPU at 200 hosts. Where CPU is plentiful it costs 5 ms at the
  median, and about 2 at p99. It [gains 13 ms at p99](request-pacing.md) on small machines.
- **The backup** costs 0.4 cores and under 1 ms at 200 hosts, and takes five sixths off a stall.
- **Feeding by the leader** saves a small fleet 1 to 2 ms and 2 cores.
- **Gathering,** in followers and in feeders, is what keeps the leader's link free. In feeders it also saves about 2 cores.
- **The price and the wait for answers** gain nothing until a link is full, and then they take a third to a half off.
  The price costs 5 simulated ms at 1,000 hosts. Nothing rescues a link of 12,000 packets a second.
- **The limit on reports** costs 4 simulated ms at 1,000 hosts, and [halves the time at 3,000](feeders.md#what-i-had-wrong).
- **The later roll-call report** showed no gain at these sizes. It is a constant, which can matter only when a cycle is
  longer than 20 ms.

So no mechanism was deleted.

## Wrong guesses
- **That the backup's feeds are why a lone revoke is 0.8 ms slower than in 0.2.0.** In 186aa5c2 a backup waits a cycle
  after a pause, and cc03b2d5 removes that. In five alternating runs of `BurstBenchmark`, a lone revoke took 8.0 to
  9.4 ms with the wait, and 7.6 to 8.4 without. Bursts did not move. The cause is still not known.
- **That a new leader's first half second is one-time set-up,** which one rehearsal would remove. In a profile of a
  failover with the ahead-of-time cache, almost no sample was in loading or linking. They were spread over ordinary
  code, as [an earlier profile](fast-failover.md#to-the-complete-receipt) had found.
