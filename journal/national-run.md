# The national run

## The questions for many machines
Each dimension of the national size has been run alone, but never all of them together. One machine of 32 cores is saturated by 2,000 agents with
one guard each, so it cannot hold 20,000 guards.

1. With default settings, do five log nodes of four cores in three regions carry the peak for 2,000 hosts and 20,000 guards for 15 minutes?
2. What does the loss of the leader's region then cost the other two?
3. How far is that from the floor and from 04dc6709, in turns on the same machines?
4. Do 10,000 hosts keep their leases, once the cause of their reconnecting is mended?

A short run comes first, so that what it shows can still be mended. The long one is of the release's build.

## Method
68 virtual machines ran cce34c4b with default settings. The five log nodes had four cores each: two in the east, two in the centre and one in the west, with 25, 45 and 70 ms between them. Twelve machines ran two feeders each, and fifty ran
40 real agents with ten real guards each. One Java client beside the east sent 10,000 revokes, 3,000 grants and 3,000 ends a second. A fifth of the revokes were of popular grants. Each host stalled once an hour, and one left every 18 s.

What was smaller than the national size, or simulated:

- The agents and guards of a machine shared one process, and the guards only tried tickets.
- The long run had 8 million grants, and the short ones a million. Loading was the limit, at 28,000 to 53,000 a second.
- Revokes were drawn with replacement, so many named a grant that was already revoked. They came evenly, and not in bursts.
- The distances were delays in tunnels, which used up to 0.8 of the leader's four cores.

## Fifteen minutes at the peak
| | |
| --- | --- |
| A complete receipt: p50, p99, p99.9 and the slowest | 273, 536, 915 and 1,296 ms |
| The p99 of the worst 10 s; receipts over 1 s | 1,250 ms; 0.08% |
| Acceptance: p50, p99 and the slowest | 45, 112 and 217 ms |
| The floor, just afterwards, for 20 s | 301 / 428 ms |
| Receipts that were missing or of the wrong size, of 9 million | 0 |
| Effects past the bound, and untrue refusals, in 182 million checks | 0 |
| Grants that were not made, or not ended | 0 |
| Guards stopped; lost work; elections | 0; 0; 0 |
| **Guards stopped in the 30 s of warm-up** | **1,697,** all in the west |
| Cores: the leader, the whole log, the feeders, a host with its guards | 2.0, 8.0, 4.8, 0.014 |
| Handshakes | 134 in all |
| Stolen time: the median machine, and the worst | 11.5% and 57.5% |

The leader's trace has means of 34 ms for the commit, 203 for the gathering and 32 for the seal. Half of the hosts had stopped after 95 ms of the gathering, and nine in ten after 161. The west was last in nine rounds of ten, and the
machine that lost most time was one of its feeders'. **The p99 of 400 ms is missed,** and the floor misses it too. The roofline is 120 ms.

Four warnings said that the hosts' clocks were far from the nodes', which makes receipts' times 6 s wider. The machines' clocks were indeed tens of milliseconds apart.

## In turns
Each run was measured for 40 s after 30 s of load, and the floor for 20 s. Times are p50 / p99 in ms.

| | cce34c4b | 04dc6709 | The floor |
| --- | --- | --- | --- |
| A complete receipt | 269 / 442, 384 / 1,318, 338 / 594 | 383 / 677, 322 / 474, 377 / 631 | 280 / 397, 274 / 382, 261 / 393 |
| Acceptance | 57 / 153, 124 / 255, 150 / 309 | 141 / 229, 83 / 179, 82 / 201 | 47 / 64, 43 / 56, 42 / 56 |
| The leader | n2, n1, n1 | n2, n2, n2 | n1 |
| The log's cores | 7.8, 7.3, 6.6 | 8.1, 8.8, 9.2 | 0.3 |
| The hosts' cores | 33, 33, 30 | 47, 51, 52 | 4 |
| Reports that the log read each second | 2,000, 1,800, 1,500 | 93,000, 130,000, 147,000 | |
| Handshakes each second | 0, 0.1, 0 | 251, 75, 101 | |
| Guards stopped in the warm-up | 0, 0, 0 | 96, 24, 183 | |
| [Grants that were not made](bugs/storm-holds-up-new-grants.md) | 0, 0, 176,174 | 159,817, 0, 0 | |
| Stolen time at the median machine | 13, 8, 8% | 13, 15, 14% | 6, 5, 4% |

**These runs show no gain in time over 04dc6709.** Which node led mattered more than the build. Both slow runs had n1, whose machine needed more CPU for the same work and was three quarters busy. 04dc6709 never led from there while it was measured, and
once gave that lead up as too slow, which the new build did not. Why it did not is a lead to follow. What did change is the cost: a fiftieth of the reports, no reconnecting, and a third less CPU on the hosts.

A first turn of 04dc6709 gave no result, since its grants were not loaded in time. Its last turn therefore came after the long run. The floor let its seals ride, with a new entry every 20 ms. With its beat it took 325 / 459 in one run.
It makes only seven rounds a second, so between regions it is not the least that could be had.

## The leader's region is lost
The east was cut off for 20 s, with two log nodes and a third of the hosts. The client stayed with the others.

| ms | cce34c4b | With a wider window in the client | 93a368be, on other machines |
| --- | --- | --- | --- |
| The longest time without an acceptance | 832 | 842 | 792 |
| The slowest acceptance | 2,667 | 2,554 | 1,417 |
| The slowest receipt | 5,570 | 5,901 | 5,289 |
| The slowest receipt after the return | 1,896 | 2,357 | 1,861 |
| Guards stopped outside the east | 0 | 0 | 0 |
| Receipts missing | 0 | 0 | 0 |

The slowest acceptances came 6 s after the loss, when the fence wait ended and 44,000 receipts were due at once. The new leader's trace then has a p99 of 2.4 s for the reply. Replies to acceptances share that path, so the client's
window stays full. The return is slow while the east's hosts all connect and catch up, with 12 cores of the log busy. [New grants waited](bugs/storm-holds-up-new-grants.md) through all of it.

## 10,000 hosts
Each had one guard, behind 48 feeders.

| | In three regions, after 60 s of load | In one region, after 30 s, at 06665793 |
| --- | --- | --- |
| A complete receipt | 656 / 2,653 ms | 613 / 1,281 ms, and the floor 340 / 1,370 |
| Receipts over 1 s | 25% | 7.6% |
| Guards stopped in the warm-up; afterwards | 2,946; 29 | 12,749; 3 |
| The log's cores | 8.7 | 8.8 |
| Summaries that the leader read each second | 2,700 | about 3,000 |

**They do not keep their leases.** Nine hosts in ten had stopped after 333 ms, and the rest of the time went to the last. All 29 stops were in the west, one of whose feeders' machines lost 60% of its time. The leader reads 1.4 times
the summaries of 2,000 hosts, from twice the feeders, so that load follows the feeders. While hosts were late, it also read 1,150 single reports a second.

## My mistakes
- I sized the first schedule by the fastest loading that I had seen, which cost one turn and a new start of the rest.
- I did not fix the leader, so the turns compare machines as well as builds.
