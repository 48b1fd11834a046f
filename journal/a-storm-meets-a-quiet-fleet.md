# A storm meets a quiet fleet

## The problem
At the national size, the start of a storm stopped up to 5,292 of 20,160 guards in 0.6.0, all in the far region. Its node and feeders each spent most of a core on compiling.

## What was cold
I logged every compilation and deoptimisation in a local fleet of 120 hosts, and counted those of the storm's first 12 s.

| In the first 12 s | Optimised methods | Deoptimisations |
| --- | --- | --- |
| A follower | 475 to 559 | 699 to 903 |
| The leader | 547 | 501 |
| A process of feeders | 86 to 101 | 20 to 34 |
| A process of agents | 160 to 199 | 51 to 58 |

The followers' lists had jar files, class files and elliptic curves in them, which no storm needs. **That was the rehearsal of the lead.** It began after 2,000 revokes, which is 0.2 s into the first storm, on all four followers at once.
Between machines it ran for 13.5 s on the far node. So a measure against cold code started two more nodes in each follower just when that was coldest.

## What was chosen
- A node rehearses a whole storm while it is quiet, leaders too. A real feeder and some stand-ins for hosts take its feed, so feeding, summaries, catching up and hosts' handshakes run as well. It costs about 45 s of CPU once, of which 20 are the compiler's.
- The short rehearsal remains for a node that is never quiet, and waits 15 s in a large fleet.
- A feeder's compiler inlines less, and compiles branches that were never taken (`PerMethodTrapLimit=0`). Locally its deoptimisations fell to one.
- [Hosts no longer move as a herd](leases-by-any-path.md#a-fleet-must-not-act-as-one), and [leases pass a feeder's full link](bugs/full-link-costs-a-feeders-leases.md).

These are cores in the storm's first 5 s, between machines, with 2,016 hosts. The runs were not in turns, and the changes were not measured apart.

| | 75cbe4a0 | With these changes |
| --- | --- | --- |
| A near follower: its loop; its compilers | 0.29; 0.87 | 0.17 to 0.20; 0.22 to 0.25 |
| The far follower | 0.40; 0.65 | 0.23 to 0.29; 0.44 |
| The leader | 0.57; 0.77 | 0.43 to 0.49; 0.45 |
| A process of two feeders: its compilers | 0.43 | 0.06 |
| A process of 48 agents: its compilers | 0.49 | 0.46 to 0.51 |

No guard stopped at the storm's start in those runs. **That proves less than it seems:** none stopped in 75cbe4a0 or 0.6.0 either, once two sick machines had been replaced.

With 10,000 hosts and 48 feeders, one run each, the storm's start stopped 2,917 guards in 0.6.0, most of them in the far region, and 42 in e10d37cc, which lacked these changes.
Those 42 were all in one process of 238 agents, whose collector paused for 600 ms during the run. That size has not run with these changes.

## What is missed
The first second's slowest receipt took 866, 1,050 and 753 ms in three runs, against about 330, 250 and 250 later, so the aim of twice is missed. In the leader's traces of the first two, nine hosts in ten had stopped after 126 to 178 ms, and the last after 600 to 631.
Those last were in the east, where one machine lost 57% of its time to other tenants. So what is left seems to be the agent's first feed, which still links its code then. The benchmark's client is cold too.
The next step is to run a standby's `TakeoverRehearsal` in every agent.

## What failed
- **My first rehearsal was an outage of its own.** It sent 1,600 revokes a second to 96 stand-ins without waiting, whenever the node's own process was quiet. Five nodes that shared five cores then all began at once, and the real log stalled.
  It now asks how busy the whole machine is, waits for each round's receipts, and has 16 stand-ins. Eighty more only shake hands.
- **Real agents as its hosts** were not built. They need a directory, sockets and shared memory inside a log node's sandbox, and would have the node compile an agent.
- **A lower priority for it** was not built either. Threads inherit that, and the rehearsal starts pools which the real node then shares. Its nodes' loops even get the raised priority of real ones.
- **A rehearsal in the feeder** would need a log, or a second copy of a node's half of the link.
