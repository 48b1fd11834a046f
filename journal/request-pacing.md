# Releasing requests together

## The problem
With two parents for each host, even traffic on 200 hosts still took 45 ms at the median, on machines 2 to 3 ms apart. The hops alone add up to about 20.
A trace on the leader timed each stage from the proposal. The commit took 8.9 ms, the first host's report came at 18, the last at 35, and the seal committed at 44.
Every hop through a log node took two or three times its idle time. Those 4-core machines were 70% busy, and a third of that was their tunnel.

I had expected a shorter cycle to help. Halving the price of a feed changed nothing, and doubling it took 6 ms off. So the bottleneck was the log nodes' packets:
each revoke had two rounds of Raft of its own, and each follower sent 15,000 feeds a second and read as many reports.

## Options
Commit 602042fb has them behind the property `fl.variants`, and a8acded0 removes it. The variants took turns every 2 s within one run, so that they met the same machines.
With an interval, the trace times the *first* revoke of each group, which has waited longest. The others take up to one interval less.

Even traffic on 200 agents with 4,000 guards, on 25 machines, from the leader's admission to the committed seal:

| interval | a backup's cycle | commit, p50, with the wait | p50 / p99 |
| --- | --- | --- | --- |
| none | 16 ms | 7.7 | 32.8 / 55.3 |
| none, and twice the price | 32 ms | 6.1 | 29.5 / 49.2 |
| 4 ms | 12 ms | 9.9 | 33.6 / 47.9 |
| 6 ms | 16 ms | 11.6 | 33.8 / 47.3 |
| 8 ms | 20 ms | 13.5 | 31.1 / 51.1 |
| 8 ms, and reports forwarded a quarter as often | 20 ms | 13.5 | 32.3 / 48.2 |
| 8 ms | 40 ms | 12.7 | 28.2 / 44.6 |
| 12 ms | 30 ms | 16.1 | 30.6 / 44.0 |

With 12 ms the stages are at their idle times: 4.1 ms to commit, 9.8 to hear from every host, and 4.7 to seal. An [earlier trial](two-parents.md) used 4 ms, which is too short to gain anything.

`full-wide`, cut to 60 s and 10 million grants, on 50 machines. These are all the revokes outside bursts, as the client timed them. A backup's cycle was 32 ms with each interval.

| interval | p50 | p90 | p99 |
| --- | --- | --- | --- |
| none | 34.4 | 41.2 | 61.1 |
| 6 ms, with renewals sent on the same turn | 32.0 | 40.5 | 54.2 |
| 10 ms, likewise | 31.3 | 38.7 | 52.3 |
| 14 ms, likewise | 32.1 | 39.4 | 49.6 |
| **10 ms** | 30.8 | 37.6 | 47.6 |

Other sizes, by the leader's trace again, p50 / p99:

| agents | no interval | with one |
| --- | --- | --- |
| 40 | 16.5 / 26.8, and 15.6 / 23.6 with the slower backup | 2 ms: 16.1 / 24.7. 4 ms: 17.3 / 23.4. 6 ms: 18.7 / 24.8 |
| 1,000, with 10 feeders | 43.0 / 60.3, and 41.9 / 58.1 with the slower backup | 10 ms: 43.9 / 58.6. 16 ms, at half the price: 42.2 / 54.0 |
| 4,000, with 50 feeders on the hosts' 50 machines | 106 / 302 | 8 ms: 93 / 154. 16 ms: 96 / 194 |
| the same, after the change to roll calls below | 63 / 108 | 16 ms: 80 / 138. 24 ms, at a quarter of the price: 75 / 111 |

## The choice
The interval is 50 µs for each host, and 10 ms at most. A backup feeds an eighth as often as a primary, where it was a quarter.
A request after a pause goes at once, and so does a burst, whose revokes already share their packets.

- **It costs acceptance 5 ms on average in a storm on a large fleet,** of which the quicker commit gives back about 4. A caller that waits for each answer before its next request gets 100 a second there.
- **A stalled path now costs up to 32 ms on 200 hosts, and not 16.** In `PacketLimitTest` the slowest receipt of a stall went from 46 to 75 simulated ms.
- **Renewals stay on their own timer.** Sending them on the same turn gained nothing.
- **Longer intervals for thousands of hosts gained nothing,** since the hosts' machines were the limit there. Nor did a feeder that waits 10 to 15 ms for its last child, in place of 2.

An agent used to send a report for the roll call 20 ms after its last one. A large fleet's cycle is longer than that, so hosts sent extra reports between feeds. It now waits 50 ms.
That came in one step with a longer wait in idle feeders, which I did not keep, and between two runs, so the gain in the last two rows is not isolated.
