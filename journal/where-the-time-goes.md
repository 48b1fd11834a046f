# Where a receipt's time goes, at full size

## The questions for many machines
One machine of 32 cores cannot run 2,000 agents at the peak without saturating the hosts' own threads, so its figures say more of the
benchmark than of the log.

1. With 2,000 hosts at the peak, which phase takes the time, how long is the tail among hosts, and are the machines busy or waiting?
2. What gives way first at 10,000 hosts?
3. After the fleet tier and the loop have changed, how do they compare with the earlier code and with the floor, in turns?

## Method
56 virtual machines, about 2 ms apart: a revoker and five log nodes of eight cores, ten machines of four cores with two feeders each, and forty
of four cores with 50 real agents and guards each. The load was the peak: 10,000 revokes, 3,000 new grants and 3,000 ends a second, with the
target's stalls and a departure every 18 s. Each run warmed up for 25 s and was measured for 20. What is smaller than the national size: there
was one region, one guard on each host, and a million grants. Packets pass through tunnels that use the machines' own cores.

The phases come from the leader's trace of ten revokes a second, whose percentiles include the warm-up. The shares of time come from
`/proc/stat` and each thread's `schedstat`, over the measured seconds. The *floor* is the prototype of one loop, which has no HTTP, stored rows,
history or guards. It ran on the same machines, in turns with the product.

## The limit
A receipt needs five round trips: the caller's, the commit's, one to a feeder, one to its hosts, and the seal's. That is 10 ms. Two syncs add
under 2 ms, and a feeder's 100 sends and 100 reads take about 10 ms at the 50 µs that a packet costs here. So **this hardware could need about
22 ms** if no machine were ever descheduled. But a receipt waits for the slowest of 2,000 hosts, and the worst machine lost 40% of its time
to other tenants even under the floor. So the floor's 77 to 108 ms is the limit that can be had here.

## Before this release's work on speed (1a67c1f5)
Times are in ms, as the typical one / the slowest 1%. Both runs are given.

| 2,000 hosts at the peak | first run | second run |
| --- | --- | --- |
| **A complete receipt** | **222 / 1,282** | **212 / 525** |
| The floor, just before it | 108 / 209 | 77 / 153 |
| Intake | 8 / 27 | 9 / 38 |
| Commit | 6 / 43 | 11 / 71 |
| Gathering, until half of the hosts had stopped | 31 / 70 | 37 / 84 |
| Until 90% had | 74 / 205 | 85 / 270 |
| Until the last one had | 250 / 4,026 | 177 / 725 |
| **The long tail,** from 90% to the last, at the medians | **176** | **92** |
| Seal | 5 / 31 | 9 / 50 |
| Reply | 2 / 99 | 2 / 37 |
| Times that a guard was stopped, with the warm-up | 86 | 0 |
| Reports; handshakes, each second | 153,000; 4,300 | 139,000; 3,100 |

| Share of the machines' time, in both runs | computing | kernel, mostly sending | on disk | stolen; at the worst machine | idle | cores; the floor's | packets a second; the floor's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Log nodes | 17% | 14% | 2% | 11 to 23%; 53% | 44 to 57% | 8.5 to 9.2; 0.3 | 82,000 to 96,000; 30,000 |
| Feeders | 12 to 13% | 30 to 31% | 0 | 10 to 16%; 44% | 42 to 46% | 6.2; 1.5 | 690,000 to 780,000; 280,000 |
| Hosts | 13 to 14% | 18 to 19% | 0 | 17 to 19%; 75% | 49 to 50% | 30 to 32; 4 to 5 | 570,000 to 640,000; 190,000 |

These shares are of the whole run, since revokes overlap and no machine is in one phase at a time. The idle time is a wait for the next message.
The leader's core ran for 53 to 56% of the time and waited for a CPU for 7 to 12%.

**The last hosts were last because their machine was slower.** In both runs the five hosts that were most often last were all on the one machine
that lost most time, 75% and 68%. Under the floor's lighter load that machine lost at most 40%. A machine that asks for more is cut more, so our
own CPU and packets lengthen the tail. No host can stand in for another, so the slow ones' work cannot be moved or repeated. They can only be given
less: fewer rounds, fewer packets in each, and a cheaper agent. The floor makes 16 to 25 rounds a second, and the product about 70.

**At 10,000 hosts the product failed.** Receipts took 3,819 / 5,209 ms against the floor's 354 / 661, guards were stopped 6,304 times, and the
leader changed. Half of the hosts had stopped after 100 ms and 90% after 244, but every receipt waited for some lease to run out. The leader's core
ran for 90% of the time, on 236,000 reports and 39,000 renewals a second. The hosts' machines were 21% idle, and a thread of theirs was saturated.
