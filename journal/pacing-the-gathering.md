# Pacing the gathering

## The problem
[The national run](national-run.md) spent 203 ms on the gathering, where the distances need 70. A model that read the code blamed three windows, one inside the other: the node's rounds, its connection to a feeder, and the feeder's link to a host.
It proposed to send feeders every commit, to let each pace its own hosts, and then to judge lateness within a site.

**Most of those 133 ms were the machines'.** Once two sick ones had been replaced, 0cc82f9c gathered in 98 ms, and its receipts took 171 to 179 ms at the median. The west's rounds were answered in 14 to 25 ms, so its node seldom waited.
That leaves 28 ms to gain, and a fifth of a receipt is 35. The windows did prove wrong where feeders are short of time, which is what changed.

## What was built
| | before | now |
| --- | --- | --- |
| A round that is not answered holds the next up for | a third of a receipt's time, which is mostly distance: 50 to 100 ms | an interval of half of what a link needs to answer: 20 to 100 ms, and then until a commit |
| The least interval | | 0.25 ms for each link of the node, or of its widest feeder |
| A feeder's connection waits for its answer | 50 ms | one interval, so only while the rounds have given up on it |
| A feeder's distance is | a round trip to its hosts that rises with any queue | the shortest such round trip |
| A host that has not answered is fed again by its feeder after | 50 ms | 100 ms |
| Rounds that a feeder reads together leave | the first at once, and the rest after its answer | in one packet |

No message changed, and nothing that a summary says.

## Between machines
Runs differ by more than these changes, so one build held seven variants, and the wall clock picked one for every 3 s in each process ([the patch](pacing-the-gathering.patch), for 03b32b50).
There were 2,016 hosts in three regions at the peak. Each variant had four or five turns in each of two runs. In the second, one machine with two of the west's feeders was stopped for 150 ms of each second.

| Variant | A receipt, p50 / p99 in ms | From its acceptance, with the stops | Feeds a second to a host | Feeders' cores | Hosts' cores | The log's cores |
| --- | --- | --- | --- | --- | --- | --- |
| The old rules | 255 / 453 | 149 / 302 | 52; 47 | 4.2; 4.3 | 22; 22 | 7.3; 7.1 |
| Every commit, and feeders pace at 25 ms | 258 / 475 | 166 / 343 | 44; 45 | 4.1; 4.6 | 23; 24 | 7.2; 7.1 |
| Two rounds under way | 231 / 485 | 164 / 539 | 55; 51 | 4.3; 4.6 | 23; 22 | 7.2; 7.0 |
| That, with no window for a host | 243 / 446 | 148 / 298 | 67; 56 | 5.0; 4.9 | 26; 23 | 7.6; 7.0 |
| That, at a fixed 20 ms | 226 / 498 | 155 / 314 | 65; 54 | 4.8; 4.8 | 25; 23 | 7.2; 7.0 |
| Two rounds, and detours by backups | 226 / 465 | 151 / 298 | 65; 57 | 4.9; 4.9 | 24; 23 | 7.3; 7.0 |
| Two rounds, and detours by spares first | 223 / 382 | 155 / 294 | 64; 52 | 4.8; 4.6 | 24; 23 | 7.4; 7.1 |

**No variant can be told from the old rules here.** One variant's turns had medians up to 150 ms apart in the first run, and 30 in the second. An agent with its ten guards cost 0.011 to 0.013 cores in all of them.

Whole builds, with all the other work of this release, an earlier form of the pace and the detours, ran once each beside 0cc82f9c. They isolate nothing.

| | 0cc82f9c | The newer build |
| --- | --- | --- |
| 2,016 hosts: a receipt; the gathering's median | 171 / 261; 98 | 155 / 226; 89 |
| 10,000 hosts: the same | 418 / 763; 387 | 285 / 646; 241 |
| 10,000 hosts: guards stopped, all in the first 17 s | 2,917 | 42 |
| 10,000 hosts: the feeders' cores, and packets a second | 11.7; 207,000 | 11.1; 194,000 |

## In the simulator
It ran the three sites with twelve feeders, each on a link that carries so many packets a second, which stands for its thread. Every machine of hosts or feeders lost a tenth of its time in pauses of 15 ms on average. One of the west's hosts' machines lost 30%, and one of its
feeders 50 to 60%. Times are from the commit, p50 / p99 in ms, and two figures are two seeds. A real feeder reads a queue more cheaply than this one, so the collapse is probably overstated.

| Hosts of each feeder, and its packets a second | 75cbe4a0 | With only the 100 ms | With the pace too | And the floor for wide feeders |
| --- | --- | --- | --- | --- |
| 21 and 4,500 | 150 / 224 | | 145 / 220 | |
| 84 and 4,400 | 1,843 / 2,304 | 353 / 521; 410 / 514 | 319 / 486; 277 / 398 | |
| 208 and 18,000 | 245 / 331; 207 / 303 | | 259 / 321 | 176 / 252; 169 / 278 |
| 208 and 11,000 | 1,255 / 2,002 | | | 225 / 331 |

**The collapse came from the feeder's own patience.** Once it read answers over 50 ms late, every host looked silent and was fed again, which made it later. Hosts were then excepted and backed up:
12,800 whole reports a second in the last row, against 708 now. Hosts left their feeders too, and links started over. `ParentsTest` has such a fleet.

These are a feeder's packets to one host in a second, at 208 hosts and 18,000 packets. Each feed also brings an answer.

| | feeds | heartbeats to backups and primaries | to spares | leases that went alone |
| --- | --- | --- | --- | --- |
| 75cbe4a0 | 24 to 28 | 5.6 | 1.3 | 0.7 |
| Now | 18 to 20 | 5.7 | 1.3 | 0.7 |

Between machines, at 2,016 hosts, 52 of 61 packets were feeds. So **idle links cost a quarter of the sends at most, and less of the work.** Quiet backups would save 3.75 packets, but an agent trusts only a backup that spoke within 225 ms
when its primary falls silent. That would have been time taken from leases, so they stay.

## What lost
- **Every commit to every feeder.** A receipt waits for the last of eight feeders. With phases of their own that is nearly a whole interval, where one clock at the node costs half. It had the highest median in both runs, and 8 ms slower than the node's pace in the simulator.
- **No window for a host.** It gained 3 to 6 ms in the simulator and nothing certain between machines, for a tenth to a fifth more packets.
- **[Detours](detours.patch).** A node saw that one feeder was silent while most had answered, and fed its hosts on their spare links, or else asked their backups. With a feeder that stalls for 80 ms on average, the simulator's p99 fell from 277 to 238 ms by backups, and to 188 by spares.
  Between machines it gained nothing, so it was withdrawn, and the patch is for 289e8910. I see two reasons, and tested neither. The stopped machine had two feeders, so some hosts' backups stood still with their primaries, and an agent reports to no spare.
  And only a quarter of the west's hosts had a spare on their own node, probably since a link that was once a backup stays on a far one.
- **No backups while most hosts are late.** Alone it did not prevent the collapse, and with the longer patience it changed little.

A stalled host cannot be helped by any of these, since no other path reaches a process that stands still.

## What I had wrong
- **I took a queue for distance.** Rounds may overlap for a link's round trip, and that estimate rose with the feeder's queue. With the hosts' windows gone, the simulator's median went from 150 to 244 ms.
- **I timed rounds, and not answers.** A round stops waiting for a silent feeder and then looks quick, so the pace rose when every feeder was overloaded. That form was worse in the collapse than the old rules, at 2,624 ms.
- **Mending that made wide feeders worse again,** at 259 ms, since the usual link answers sooner than the slowest. The floor for their width came last, and has not run between machines.

Two tests that nothing is sent without an answer waited 40 ms. They now wait 30 and 25, because the design sends after 35.

## What stands in the way
The newer build gathers in 89 ms, of which the way to the west's node and back is 72. The rest is one round. With 10,000 hosts a round takes about 110 ms, on machines of 238 agents each, and the worst of those lost 62% of its time.
