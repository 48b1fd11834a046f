# The tail, and hedged feeds

## The problem
The first full run of `full-uneven` with [followers feeding](feeding-through-followers.md) had a p99 of **330 ms**, against 132 for 0e5b84c on the same machines.
A second had 382. The median was as good as in the small runs. Each had about 40 spells of 70 to 1,100 ms in which every receipt waited, and in nearly all of them acceptance was normal.

`fenceline bench probe` ran on all 46 machines. It times a 2 ms sleep, a synced write, and a UDP echo to the first log node. In these runs no sleep or sync took over 50 ms.
Echoes did, 246 times in the first run, for up to 490 ms, and most often between log nodes. The tunnel that joins these machines runs over TCP, and the spells' lengths gather near
260 and 490 ms, so they look like its retransmissions. A majority hides one stalled path from a commit. But a quarter of the hosts were behind each follower, so any one of
those paths, or of the 40 from followers to hosts, held every receipt.

## Options
| option | |
| --- | --- |
| The leader feeds everyone again | 2.6 ms slower at the median with 40 hosts, and still one path to each host |
| Two nodes feed every host | Not built. It doubles the packets, which are what is scarce |
| **The leader feeds a host whose report is 10 ms late** | Built. Agents already keep a link to every node, and take a feed from any |

A hedge lasts 100 ms beyond the last late report, so that each revoke of a stall need not be late first. The agent copies its reports to the node that hedged. Renewals are not
hedged, so no lease's clock reading is involved.

## Measured
`full-uneven`, in this order. A spell is at least eight revokes in a row that took over 50 ms.

| machines | code | p99 (ms) | spells | echoes over 50 ms |
| --- | --- | --- | --- | --- |
| A | no hedge | 330 | 41 | 246 |
| A | no hedge | 382 | 35 | 26 |
| A | hedged | 97.7 | 5 | 60 |
| B | hedged | 28.8 | 1 | 238 |
| C | hedged | 29.7 | 6 | 241 |
| B | hedged and mended (a82c8e0) | 27.0 | 1 | 133 |

The first three hedged runs had the first form of a177d10, before the two mends below. The machines' stalls come and go, so only the first three rows compare the code.

Of the 13 spells left, four are the leader's death, at 260 to 320 ms. Five coincide with a stalled echo. **Four have no measured cause.** They have the same lengths, but the probes cover only
the paths to one log node, and by then another might lead. Accepts also stall when the path from the client does, and nothing hedges that, or a fleet of 16 or fewer, which the leader feeds.

## What went wrong
- **The first hedge fed a host from a log that had gone back.** An ordinary feed follows a Subscribe whose digest is checked, and a hedge had none. The simulator's
  `agentsRefuseALogThatHasGoneBackAndSayWhy` failed at once. The leader now hedges only a table whose last renewal matched its history.
- **A hedge hid a lagging follower.** In the third run, one host lost its lease for 0.1 s and refused 38 valid jobs, five seconds after the dead leader came back. The agent leaves a feeder when
  its table falls behind, and the hedge kept the table current while the leases, which come through the feeder, stopped. That is the cause by reading; the run's logs do not show it.
  The agent now judges a feeder by what that feeder sent (a82c8e0).
- **Choosing the followers from 60 s on calm machines.** Those runs had no stall, so they showed the gain and none of the price.
- **A stall of 55 ms in each one-machine run,** probably from loading the roll call's classes on the threads that carry revokes. They moved to other threads, and the one calm run since still had an acceptance of 41 ms.

## Not known
Whether our packet rate provokes the stalls. 0e5b84c's runs met fewer, but one of its storms had a worst 10 s of 424 ms, and etcd met them in all four of its runs.
