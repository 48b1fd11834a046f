# What a quiet log spends

## The problem
Five nodes used 2.4 cores for 200 agents and 10 revokes a second. The aim was one core. **It is not shown to be met.**

## Where it goes
These are five nodes with 100 agents and the quick compiler, on four shared cores whose speed varied. So the counts mean
more than the cores. A *run* is a thread's turn on a core, from `schedstat`. Each row is one measurement, and the builds
also differ in the loop and the summaries.

| build | cores | runs a second | of those, on the links between nodes | probing thread |
| --- | --- | --- | --- | --- |
| 1a67c1f5, whose trace made followers probe | 3.15 | 16,100 | 7,500 | 918 |
| 1643ef08: fewer probes and clock questions, and one loop | 2.45 | 12,700 | 4,600 | 301 |
| 3b6b9b25: fewer keep-alives, and summaries | 2.20 | 10,900 | 3,700 | 318 |

A profile of the second row is flat. No method of ours has over 5% but the loops themselves, and the cost follows the
number of messages.

| messages a second, by arithmetic | release 0.5.1 | now |
| --- | --- | --- |
| Probes, with their answers | 720 | 490 |
| Questions to hosts' clocks, with their answers | 1,000 | 400 |
| Questions for other nodes' samples, with their answers | 200, or 1,000 with no hosts | 120 |
| Keep-alives | 1,140 | about 550 |

- **A node that stamps probes every 12 ms, and not 5.** Its own interval grows from about 1.5 to 3.6 ms, but the hosts'
  readings make a receipt's times about 5 ms wide anyway.
- **A follower that stamps nothing asks its hosts a quarter as often.** A node with no leader keeps the full rate. The
  first receipts after a kill may be some 20 ms wider.
- **A link that has just carried a frame sends no keep-alive,** unless its path is lossy.

No timeout, heartbeat or step of an election was changed, so a failover waits for nothing longer. It was not timed.

## What is left
- **Entries.** This log commits about 80 a second, of which 50 are renewals, and each costs all five nodes an append, a
  sync, a notice and an apply. I put that at a third of the whole. Letting routine renewals wait 100 ms would more than
  halve them, but takes 60 ms from every lease. Having hosts ask in step would cost nothing, and is the next thing to try.
- **Timers.** Six threads wake 2,000 times a second for 7% of the CPU. The election's could sleep while it is settled, if
  a closed connection woke it. That is 2%, and was not worth a risk to failover.
- **Followers' probes** stay at 25 ms, since an orderly stop counts a node as gone after 250 ms of silence.

## Why one core is out of reach by trimming
On 32 cores with 200 agents, 8e37fe18 used 2.6 cores, in one run in which 3.4 were stolen. **The target is missed.** These two measurements of cfaf15eb, with the quick compiler on three
crowded cores, show why.

| five nodes | cores | runs a second | links between nodes | the core's loop | probing, election, judge and watches |
| --- | --- | --- | --- | --- | --- |
| 60 agents and 10 revokes a second | 2.19 | 8,000 | 0.74 | 0.45 | 0.26 |
| No host and no revoke | 1.39 | 7,600 | 0.60 | 0.23 | 0.27 |

The first row saturated those cores, so its threads slept less often. **A log that does nothing at all uses more than the target.** Its nodes watch each other with about 1,500 messages a second, by arithmetic, and
a turn on a core costs 180 µs here on average. So fewer entries cannot get there, and nor can the timers, which are a fifth of it. Each kind of message has a timeout that needs it.

| message | what needs its rate |
| --- | --- |
| Heartbeats and the leader's probes | The 250 ms of silence, and the width of a receipt's times |
| Followers' probes | An orderly stop counts a node as gone after 250 ms |
| Echoes | A leader with dead links is replaced in 0.75 s |
| Keep-alives on 80 connections | Earlier releases close a connection after a second of silence |

Nothing was changed. What could work is one message for each pair of nodes that does all four jobs, with lanes that stay silent while unused. That needs a new version of the link between nodes.
