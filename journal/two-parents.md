# Two parents in place of a hedge

## The problem
On 240 healthy hosts, 0.2.0's p99 was 385 ms, and acceptance, which involves no host, took 76 ms at the median. The leader also fed every host whose
report was 10 ms late. At that size a cycle is itself about 10 ms long, so it hedged the healthy. Its packets delayed Raft's, and more hosts were late.
In one run, turning the hedge off took the median from 432 to 49 ms. But on 40 hosts that hedge was [what hid stalled paths](receipt-tail.md).

Four controls governed one stream: a token bucket, [a window](feed-window.md), the hedger and size thresholds. Each had been added for one size of fleet.

## The candidates
Commit a4cf5965 has them all, behind the system property `fenceline.trial`. The commit "Remove the trial of feeding designs" deletes the losers.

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

## The choice
- **C cannot hide a stalled node.** A stall makes every seal late at once, so a budget of 5% is gone after a few rounds, and the rest wait for the agents to move.
  A larger budget is the old collapse again.
- **E shows that a fixed price is a bet on the network.** It must be set for the narrowest link that we expect. The wait for answers bounds the damage, and does not avoid it.
- **D delays every revoke** to save entries, which were not the bottleneck.
- **B hides a stall better than A, and is a little slower otherwise.** With small fleets A has a reason of its own: the primary is the leader, one hop nearer, and should do most of the work.

## Details that turned out to matter
- **A backup sends only revokes that are not yet sealed.** Every host that a receipt waits for has the others. So a backup needs no catch-up of its own.
- **A host that has just caught up is fed at the backups' pace until it answers.** Otherwise a returning fleet lengthens the cycle of the hosts that are serving.
- **A round waits for answers, for eight cycles at most.** That is what is left of the window. It can only slow a node down.
- **Reports are merged by host,** and the leader takes the later one from either parent.

Turns that are aligned to the clock were rejected on paper: a lone revoke would wait for its parent's turn, and the nodes' clocks would have to agree.

## What is missing
No machines could be had for this change. So `full-wide`, `full-uneven` and etcd on the same hosts were **not run**, and nothing here shows the target of 60 ms on a real fleet.
One size threshold remains: the leader is the primary for up to 16 hosts, and for none from 32.
