# Where a receipt's time goes, at full size

## The questions for many machines
One machine of 32 cores cannot run 2,000 agents at the peak without saturating the hosts' own threads, so its figures say more of the
benchmark than of the log.

1. With 2,000 hosts at the peak, which phase takes the time, how long is the tail among hosts, and are the machines busy or waiting?
2. What gives way first at 10,000 hosts?
3. After the fleet tier and the loop have changed, how do they compare with the earlier code and with the floor, in turns?
4. Now that feeders merge reports and renewals, do 10,000 hosts hold their leases, does the log's work still follow the hosts, and what is the next limit?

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

## After the summaries, the fixed parents, the rounds and the loop (3569d968)
A further set of such machines ran the new code, the floor and 1a67c1f5 in turns, three times. No receipt was missing or of the wrong size.

| 2,000 hosts at the peak | first turn | second | third |
| --- | --- | --- | --- |
| **A complete receipt** | **195 / 398** | **185 / 787** | **160 / 533** |
| The floor | 80 / 151 | 105 / 228 | 83 / 163 |
| The earlier code | 248 / 1,378 | 303 / 771 | 251 / 598 |
| Intake | 7 / 37 | 8 / 33 | 8 / 26 |
| Commit | 10 / 74 | 9 / 105 | 5 / 75 |
| Gathering, until half of the hosts had stopped | 82 / 156 | 92 / 170 | 82 / 153 |
| Until 90% had | 135 / 255 | 132 / 239 | 112 / 199 |
| Until the last one had | 174 / 377 | 186 / 2,432 | 157 / 1,434 |
| **The long tail;** the earlier code's | **39;** 275 | **55;** 247 | **45;** 156 |
| Seal | 9 / 62 | 7 / 85 | 6 / 69 |
| Reply | 1 / 15 | 1 / 310 | 1 / 54 |
| Times that a guard was stopped, with the warm-up; under the earlier code | 0; 36 | 48; 21 | 29; 1 |

The median fell by a fifth to two fifths, and is still **1.8 to 2.5 times the floor's,** against a target of 1.2. The p99 was better in two turns and the
same in one. Guards were still stopped in two runs, no less often than before. The rows for half and 90% cannot be compared with the earlier ones, since
the leader now sees a feeder's hosts only as far as their slowest. For the same reason the long tail reads shorter than it is.

| Share of the machines' time | computing | kernel | on disk | stolen; at the worst | idle | cores; the earlier code's | packets a second; the earlier code's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Log nodes | 18% | 13 to 14% | 2% | 7 to 10%; 21% | 55 to 60% | 8.6 to 9.0; 9.4 to 9.6 | 88,000 to 95,000; 100,000 to 109,000 |
| Feeders | 8 to 9% | 22 to 23% | 0 | 13 to 19%; 54% | 50 to 55% | 4.5; 6.2 to 6.8 | 440,000 to 460,000; 780,000 to 840,000 |
| Hosts | 11% | 14% | 0 | 12 to 17%; 66% | 58 to 63% | 24 to 26; 35 | 310,000 to 340,000; 600,000 to 660,000 |

Handshakes fell from about 4,000 a second to none. The leader gets about 3,400 messages a second, where it got 150,000 reports. The followers still read
73,000 to 82,000. The last hosts were again those of a machine that lost 60 to 66% of its time.

An earlier build (c4935c4b), with a beat of 28 ms, took 166 / 443 in one run beside the floor's 101 / 352. Its log used 7.4 cores, and its acceptance took 33 ms.

**At 10,000 hosts the new code is worse than the old.** It ran once, as the old had on other machines.

| 10,000 hosts at the peak | 1a67c1f5 | c4935c4b | 3569d968 |
| --- | --- | --- | --- |
| Acceptance | 45 / 296 | 5,142 / 6,015 | 5,499 / 7,420 |
| A complete receipt | 3,819 / 5,209 | 9,219 / 11,090 | 8,791 / 12,314 |
| Of 200,000 revokes, refused by the client at its limit of 60,000 that await acceptance | 0 | 717 | 15,600 |
| Times that a guard was stopped | 6,304 | 2,597 | 2,705 |
| The busiest node's core ran for | 90% | 93% | 97% |

The floor took 342 / 593. Sharing the loop's time equally, reading feeders' links off it, and keeping rounds 140 ms apart were all meant to mend this, and did not.
The commit still takes 176 ms. The five cores together use 4.2 CPUs, on 113,000 reports and 39,000 renewals a second, which is 28 µs for each if nothing else counted.
I have no profile of them. The client's refusals would also explain the 9,638 revokes that once never completed on one machine, but that run has not been repeated.

Those figures had a second cause, which was found later. A feeder then took 1,024 connections, and 10,000 hosts on 20 feeders need 1,500 each.

## After feeders merge, with a cheaper agent (84a1f533)
A further set of such machines ran this build, the floor and cfaf15eb in turns, three times. No receipt was missing or of the wrong size. The build also has
shared entries for grants, the loop's priority and lower thresholds for the compiler, so **no change's gain is known by itself between machines.**

| 2,000 hosts at the peak | first turn | second | third |
| --- | --- | --- | --- |
| **A complete receipt** | **151 / 971** | **99 / 216** | **119 / 270** |
| The floor | 88 / 267 | 75 / 176 | 65 / 203 |
| The earlier code | 221 / 693 | 161 / 716 | 131 / 343 |
| Intake | 8 / 32 | 9 / 27 | 8 / 31 |
| Commit | 8 / 34 | 7 / 17 | 8 / 31 |
| Gathering, until half of the hosts had stopped | 69 / 134 | 55 / 108 | 59 / 116 |
| Until 90% had | 102 / 192 | 79 / 161 | 84 / 171 |
| Until the last one had | 144 / 4,395 | 89 / 514 | 92 / 238 |
| **The long tail;** the earlier code's | **42;** 65 | **10;** 21 | **8;** 14 |
| Seal | 6 / 22 | 4 / 10 | 5 / 14 |
| Reply | 1 / 227 | 1 / 24 | 1 / 4 |
| Times that a guard was stopped, with the warm-up; under the earlier code | 57; 1 | 0; 0 | 0; 0 |

The median is now **1.3 to 1.8 times the floor's,** and the p99 1.2 to 3.6 times. The first turn's p99 was worse than the earlier code's. Its last hosts were on a
machine that lost 62% of its time, and it was the first run on those machines.

| Share of the machines' time | computing | kernel | on disk | stolen; at the worst | idle | cores; the earlier code's | packets a second; the earlier code's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Log nodes | 13 to 16% | 10 to 11% | 2% | 5 to 15%; 26% | 59 to 69% | 6.7 to 7.7; 8.4 to 9.2 | 52,000 to 60,000; 74,000 to 109,000 |
| Feeders | 9 to 10% | 21 to 22% | 0 | 7 to 15%; 31% | 55 to 60% | 4.4 to 4.7; 4.3 to 4.7 | 410,000 to 430,000; 430,000 to 450,000 |
| Hosts | 8 to 9% | 13 to 14% | 0 | 13 to 15%; 62% | 62 to 65% | 18 to 20; 24 | 300,000 to 330,000; the same |

With 10,000 hosts, each machine of feeders ran four, and so did the floor's. It took 314 / 680.

| 10,000 hosts at the peak | after 25 s of load | another run, after 65 s |
| --- | --- | --- |
| Acceptance | 61 / 283 | 19 / 49 |
| **A complete receipt** | **676 / 3,020** | **612 / 1,909** |
| Gathering until half, 90% and all of the hosts, at the medians with the warm-up | 310, 490, 1,979 | 335, 494, 804 |
| The log's cores; the leader's loop ran for | 9.2; 67% | 8.1; 49% |
| Reports; handshakes, each second | 25,000; 1,700 | 2,300; 7 |
| Idle time of the feeders' machines; of the hosts' | 21%; 35% | 27%; 33% |
| Times that a guard was stopped, over the whole run | 12,424 | 22,590 |
| New grants that were not made | 57,397 of 135,000 | 40,134 of 255,000 |

Once it has settled, the nodes read as few reports as with 2,000 hosts. But **it takes about 45 s to settle** when the peak meets a cold fleet. Until then there are up to
20,000 handshakes a second at the nodes, as hosts leave feeders that are late. Guards were stopped in every 5 s of both runs, so not only then. The grants were
refused truthfully in the second run: each had waited behind revokes until its end, 10 s later, had passed. The first run did not record why.

## What stands in the way
1. **Hosts answer a late feeder by dialling the log.** At 10,000 hosts that makes more work when there is least room for it. Which of the agent's limits fires has
   not been traced, nor why guards still stop afterwards. Half of the time of the worst hosts' machines was stolen, with 250 agents on each.
2. **An agent costs four times the floor's host,** and a feeder nearly three times the floor's. Two thirds of a feeder's time is in the kernel, sending.
3. **The log's cores no longer follow the hosts, but the requests.** A follower uses about one core for the peak's 16,000 operations a second, spread over applying,
   rows and history, and no thread of it is busy for more than a fifth of the time.
