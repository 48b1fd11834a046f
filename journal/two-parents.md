# Two parents in place of a hedge

## The problem
On 240 healthy hosts, 0.2.0's p99 was 385 ms, and acceptance, which involves no host, took 76 ms at the median. The leader also fed every host whose
report was 10 ms late. At that size a cycle is itself about 10 ms long, so it hedged the healthy. Its packets delayed Raft's, and more hosts were late.
In one run, turning the hedge off took the median from 432 to 49 ms. But on 40 hosts that hedge was [what hid stalled paths](receipt-tail.md).

Four controls governed one stream: a token bucket, [a window](feed-window.md), the hedger and size thresholds. Each had been added for one size of fleet.

## The candidates
Commit a4cf5965 has them all, behind the system property `fenceline.trial`. Commit 93c4fa25 deletes the losers.

| | design |
| --- | --- |
| A | Two parents feed each host all the time. A node rests 80 µs for each feed as a primary, and 320 µs as a backup |
| B | The same, with equal turns of 160 µs |
| C | One parent, and a hedge when a seal is later than the recent p95, within 5% of the feeds |
| D | A, and the leader gathers single revokes into one entry for each cycle |
| E | A at half the price |

`PacketLimitTest` runs the real classes in the simulator, with 240 hosts, 667 revokes a second, and 40,000 packets a second for each log node. It models no CPU.
In the second case one follower's paths to the hosts stall for 250 ms. Each cell is one seed, in simulated ms.

| | accepted, p50 / p99 | complete, p50 / p99 | with the stall: p99 / slowest |
| --- | --- | --- | --- |
| 0.2.0 | 138 / 221 | 352 / 561 | slowest 571 |
| 0.2.0 without its hedger | 6 / 9 | 30 / 35 | not run |
| 0.2.0 with no limit on packets | 4 / 8 | 18 / 23 | not run |
| **A** | 5 / 9 | 25 / 31 | 41 / 46 |
| B | 5 / 9 | 26 / 33 | 33 / 34 |
| C | 5 / 8 | 23 / 29 | 121 / 130 |
| D | 8 / 14 | 27 / 34 | 46 / 49 |
| E | 23 / 52 | 121 / 217 | 289 / 295 |

Most of the gain over 0.2.0 comes from not hedging. What the second parent adds is that a stall stays hidden.

With real processes on one otherwise idle 32-core machine, `verification/bench/fleet 200 2` ran each design three times in turn, for 10 s each. No path stalled.

| | accepted, p50 | complete, p50 | complete, p99 | the log's cores |
| --- | --- | --- | --- | --- |
| **A** | 2.6 to 2.8 | 12.4, 14.5, 16.3 | 24.7, 25.4, 32.0 | 11.1 |
| B | 2.5 to 2.9 | 15.5, 16.4, 18.4 | 26.9, 27.7, 35.7 | 10.3 |
| C | 2.6 | 13.1, 13.6, 15.6 | 26.3, 26.8, 27.2 | 10.4 |
| D | 5.0 to 5.2 | 13.0, 13.1, 13.3 | 21.8, 22.3, 22.9 | 8.8 |
| E | 2.9 to 3.3 | 14.2, 15.2, 15.6 | 22.1, 24.0, 25.3 | 12.2 |

D won there, which I had not expected, so A and D ran again with 200 agents on 20 machines, in the order A, D, D, A.

| | accepted, p50 / p99 | complete, p50 / p99 | the log's cores |
| --- | --- | --- | --- |
| **A** | 10.0 / 316, 7.7 / 15 | 35.3 / 435, 30.1 / 48 | 6.4, 6.1 |
| D | 11.3 / 24, 10.0 / 15 | 37.4 / 64, 33.2 / 48 | 6.6, 6.1 |

A's 435 is one stall of acceptance, whose cause I did not find. In that run's other eleven seconds the slowest receipt took 50 to 83 ms, and in D's first run 46 to 82.

## The choice
- **C cannot hide a stalled node.** A stall makes every seal late at once, so a budget of 5% is gone after a few rounds, and the rest wait for the agents to move.
  A larger budget is the old collapse again.
- **E shows that a fixed price is a bet on the network.** It must be set for the narrowest link that we expect. The wait for answers bounds the damage, and does not avoid it.
- **D was a close call.** It delays every acceptance by 2 ms, and is one more mechanism. Its gain on one machine did not show across machines, in only two runs each.
- **B hides a stall better than A, and is a little slower otherwise.** With small fleets A has a reason of its own: the primary is the leader, one hop nearer, and should do most of the work.

## Details that turned out to matter
- **A backup sends only revokes that are not yet sealed.** Every host that a receipt waits for has the others. So a backup needs no catch-up of its own.
- **A host that has just caught up is fed at the backups' pace until it answers.** Otherwise a returning fleet lengthens the cycle of the hosts that are serving.
- **A round waits for answers, for eight cycles at most.** That is what is left of the window. It can only slow a node down.
- **Reports are merged by host,** and the leader takes the later one from either parent.

Turns that are aligned to the clock were rejected on paper: a lone revoke would wait for its parent's turn, and the nodes' clocks would have to agree.

## What it gained, and what is missing
[Another entry](figures-before-pacing.md#fleets) has the runs on 200 hosts. The p99 fell to between a half and a third, and not to a fifth. 0.2.0 with its hedging off was nearly as good, at 61 / 126 beside 53 / 119 and 39 / 98,
so the design's own share is small on a healthy fleet. Its worth is the hidden stall, which only the simulator and `small-feeders` show.

**Bursts are now the bottleneck.** A burst of 1,000 took 29 to 49 ms to be accepted on 4-core log nodes, and 73 to 80 to complete, at the median. A sixth of the revokes come in bursts, so they set the p99.
Even 16 hosts had a p99 of 53 ms on those machines in their slow spell. [The savings on bursts](cheap-bursts.md) were not enough; a burst probably has to be one entry, one answer and one seal.

Machines were short, so the runs were cut to 60 s and 10 million grants. `full-wide` at its full size, `full-uneven`, and the fault workloads on many machines were **not run.** Nor was a stalled path on 40 real hosts.
One size threshold remains: the leader is the primary for up to 16 hosts, and for none from 32. A cycle over 1,000 direct hosts of one node now takes about 72 ms, where it took 30.

On one 32-core machine, with three runs of each release in turn (60f61fd6 and 5eb175c7), the complete receipt's p99 was:

| agents | 0.2.0 | new |
| --- | --- | --- |
| 16 | 11.7, 15.4, 18.2 | 11.6, 12.6, 12.8 |
| 40 | 17.4, 17.7, 26.5 | 13.6, 16.7, 18.8 |
| 200 | 38.7, 41.4, 48.6 | 24.2, 28.5, 30.3 |
