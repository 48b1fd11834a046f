# Speed at the limits

## The questions for many machines
One machine of 32 cores cannot hold 2,000 agents with 20,000 guards, and shows only about half of a burst's gap.

1. In three regions and with the same leader, where does a receipt's time go, for even traffic and for bursts of 40,000?
2. Did the first fixes of 0.6.1 to leases and to the client cost time, or end the stops at a storm's start?
3. What does each change to the windows, the feeding and the warm-up gain by itself, in turns with 0cc82f9c?
4. Does any guard stop or any grant fail with all feeders paused, with the leader's region lost, or at 25,000 revokes a second?
5. Do 10,000 hosts keep their leases?

## Method
Sixty virtual machines stood in three regions, 25, 45 and 70 ms apart. The five log nodes had four cores each: two in the east, two in the centre and one in the west. Twelve machines ran two feeders each, and 42 ran 48 real agents with ten real
guards each. One Java client, on eight cores in the east, sent 10,000 revokes, 3,000 grants and 3,000 ends a second. A fifth of the revokes were of popular grants, and each host stalled once an hour. Each run had a new log, 30 s of warm-up and 30 s measured.
The same eastern node led in the runs that are compared here, but for one, because its neighbour was paused while the lead moved to the east.

There were 600,000 grants, so many revokes named one that was already revoked. No host left. The programs ran as root, so the nodes could raise their threads' priority. The distances were delays in tunnels, which took about one of the leader's four cores.

The phases are means of the leader's trace over the measured seconds. Their p99s include the warm-up. The shares of time come from `/proc/stat` and each thread's `schedstat`.

## The limit
A receipt needs a commit (25 ms), the way to the west and back (70) and a seal (25), which is **120 ms.** A burst of 40,000 adds 400 ms at the 100,000 a second that a large machine takes, which makes **520.** On a leader with four cores it adds 580, at the
[58 µs](windows-by-rate-and-delay.md#what-stands-in-the-way) that a revoke costs.

## Two machines were most of the problem
The first runs took 407 / 2,791 ms on 0cc82f9c and 373 / 1,553 on 75cbe4a0, and stopped about a thousand guards each. **Every stop was on two machines of hosts.** One needed three to five times the others' CPU for the same work, and one lost 61% of its
time to other tenants. I replaced those two, and three machines of feeders that lost a fifth to a third. The same builds then took 179 / 284 and 174 / 275, and stopped none.

So the 203 ms of gathering that this work began from was probably a measure of its worst machine too. Everything below is from after the replacement. One machine of hosts still lost about 58% throughout, in the east, where it had 70 ms to spare. The median machine lost about 1%.

## Before and after
Times are in ms. Each pair ran in turn, and is the first of the turns of 289e8910.

| | even, 0cc82f9c | even, 289e8910 | bursts, 0cc82f9c | bursts, 289e8910 |
| --- | --- | --- | --- | --- |
| **A complete receipt,** p50 / p99 | **192 / 339** | **157 / 224** | **866 / 1,678** | **752 / 1,443** |
| The limit | 120 | 120 | 520 | 520 |
| Acceptance | 42 / 88 | 37 / 65 | 643 / 1,518 | 499 / 1,197 |
| Intake: mean / p99 | 9 / 45 | 8 / 45 | 3 / 31 | 18 / 91 |
| Commit | 38 / 106 | 29 / 50 | 49 / 94 | 72 / 189 |
| Gathering, until half of the hosts had stopped | 67 / 124 | 55 / 88 | 90 / 175 | 72 / 144 |
| Until 90% had | 121 / 223 | 92 / 131 | 146 / 319 | 136 / 317 |
| Until the last one had | 126 / 348 | 94 / 155 | 155 / 348 | 160 / 511 |
| **The long tail** | 5 | 2 | 9 | 24 |
| Seal | 30 / 61 | 28 / 41 | 37 / 61 | 59 / 125 |
| Reply | 2 / 22 | 1 / 9 | 8 / 50 | 19 / 159 |

The older build's trace overstates the commit by up to 20 ms, [which was mended](the-logs-processor-time.md#a-wrong-lead). In a burst, most of a revoke's time passes in the client's queue, before any of these phases.

| Even traffic: 0cc82f9c, then 289e8910 | computing | kernel, mostly sending | on disk | stolen | idle | cores | packets a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The leader | 42%, 36% | 31%, 28% | 1% | 0%, 1% | 26%, 34% | 1.8, 1.5 | 6,000 |
| The western node | 44%, 31% | 28%, 20% | 1%, 2% | 5%, 2% | 21%, 45% | 2.0, 1.4 | 5,000, 3,000 |
| The feeders | 10%, 11% | 21% | 0 | 2% | 68%, 66% | 5.4, 6.1 | 121,000, 124,000 |
| The hosts | 11% | 14% | 0 | 4% | 72% | 25 | 137,000, 143,000 |

**The last hosts were last because of distance.** The west's node brought the last report in 85% and 94% of the seals. Feeders and hosts mostly waited for the next round. The log's nodes were busy, and their threads waited for a core: the western node's
thread for incoming entries waited 1.73 cores' worth before, and 0.09 afterwards.

## All the turns
| p50 / p99 | this build | 0cc82f9c, next in turn | the median |
| --- | --- | --- | --- |
| Even, d97cc33f | 155 / 226 | 171 / 261 | 9% less |
| Even, 289e8910 | 157 / 224 | 192 / 339 | 18% less |
| The same | 160 / 242 | 190 / 306 | 16% less |
| Even, c3f03c18 | 164 / 240 | | |
| Bursts, 289e8910 | 752 / 1,443 | 866 / 1,678 | 13% less |
| The same | 675 / 1,095 | 776 / 1,420 | 13% less |
| Bursts, c3f03c18 | 719 / 1,169 | | |
| 10,000 hosts: e10d37cc, 289e8910, c3f03c18 | 285 / 646, 279 / 622, 337 / 593 | 418 / 763 | |
| Their guards that stopped in the first seconds | 42, 144, 0 | 2,917 | |

An hour earlier, 0cc82f9c took 757 / 1,177 for bursts, so that gain is no larger than the machines' drift. The runs of 10,000 hosts were not next to each other, and had 300,000 grants. The last of them had the other eastern node as its leader, on a slower machine.

## What each change gained
**Few gains are known by themselves.** A run took two minutes, four owners landed changes side by side, and the machines drifted by more than most changes were worth.

| build | what it added | even | bursts | the log's cores, even |
| --- | --- | --- | --- | --- |
| 75cbe4a0 | The first fixes of 0.6.1 | 174 / 275 | 836 / 1,498 | 7.2 |
| 46513c9b | [A wide window in the client](windows-by-rate-and-delay.md), and joined grants | | 938 / 2,710, and an election | |
| e10d37cc | A shorter queue in that window, [the intake](a-window-that-follows-the-commit.md), [no spare links on a lossless path](the-logs-processor-time.md), [the pace](pacing-the-gathering.md) | 164 / 344 | 807 / 1,336 | 6.5 |
| d97cc33f | Priority for the links' threads, and [the rehearsal of a storm](a-storm-meets-a-quiet-fleet.md) | 155 / 226 | 731 / 1,200 | 5.7 |

The design that was expected to gain most, sending every commit to every feeder, was the slowest of seven that took turns within one run. What gained was less work and less waiting for a core on the log's nodes.

## Faults
Each is one run, with the load starting on a fleet that had been quiet for a minute.

| | 289e8910 | 0cc82f9c |
| --- | --- | --- |
| Guards stopped as the load began | 0, 0, 0 | 0 |
| The first second's slowest receipt; a later second's | 660, 638, 793; about 230 | 1,455; about 300 |
| All feeders paused for 12 s: guards stopped; the slowest receipt | 0; 1,251 | 7,649; 3,362 |
| The slowest acceptance meanwhile | 788 | 498 |
| All hosts cut off for 20 s: half, 99% and all work again | 0.78, 1.38 and 1.90 s | 1.24, 1.54 and 1.58 s |
| The leader's region lost: the slowest acceptance; the slowest receipt | [2,238](bugs/receipts-hold-up-acceptances.md); 5,260 | not run |
| 25,000 revokes a second | 188 / 674 from a cold start, and 197 / 369 warm at e10d37cc | 240 / 366 warm |

No grant failed in any of these. Two runs at 25,000 a second did fail, of 75cbe4a0 and of the first wide window, with 120,469 and 40,188 revokes that the client refused. In the second the leader was 4% idle, so that rate is at the edge of these machines.

## What it cost on one machine
In three turns on a quiet machine of 32 cores, 5bbc6111 was no faster than 0cc82f9c, and perhaps slightly slower. With 200 agents its medians were 12.4 to 14.4 ms against 12.3 to 12.8, and **its log used 3.9 to 4.2 cores against 3.7 to 3.8.** A lone revoke's p99
was higher in each turn, at 9 to 14 ms against 8 to 10. Neither was traced. Spring's shares held. The cases `regions`, `crowd`, `idle` and `wide`, etcd and a start of the whole log were not run.

## What stands in the way
1. **The peak is within 1.4 times its limit.** Of the 37 ms that remain, 8 are the intake's beat, 7 the commit's and the seal's work, and 24 the west's round beyond its distance. A fifth off the median would need 146.
2. **A burst is bound by the leader's processors,** and its profile has no hot spot. Its commit and its seal each take over twice their usual time while it lasts. No run had a leader with more cores, which would test this.
3. **The first second is the agents'.** A machine of 48 hosts spends half a core on compiling then. That is probably also why some of 10,000 hosts lose their leases, which was not traced.
4. **After a cut-off, hosts wait for the leader,** once they have caught up.

## My mistakes
- I read the first four runs by region, and only then by machine. Look for the worst machine before anything else.
- My first way of fixing the leader paused a node that already led. That spoiled a run of 10,000 hosts, and left the wrong leader in two others.
- I sent an owner after a commit of 47 ms, which was the trace's error.
- No run was longer than two minutes, so the fifteen minutes of [the last release](national-run.md) were not repeated.
