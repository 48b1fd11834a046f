# A feeder that holds nothing

## The problem
With 4,000 agents, 0.2.0 took 115 ms at the median and 152 at p99. A bare C program that only sent and gathered one message for each agent took 104 and 154 on the same
machines, so no tuning could help. Through a tree it took 31 and 51. Relays did not help either, since they shared only catch-ups.

## Options
| option | |
| --- | --- |
| A feeder with a mirror of the table, which serves its hosts as a log node does | Rejected on paper. It would need the ledger's digests to check a host's history, its own catch-up, and 400 MB. It would answer for hosts with one position, so a stalled host would need exceptions, and open work would need merging |
| Leases from the feeder | Rejected on paper. A dead feeder would hold every receipt for 4.4 s |
| **A multiplexer with multicast** | Built. The log node keeps a session for each host as before. It sends each distinct frame once, with the list of the children that get it, and the feeder returns their answers in one message |

The multiplexer has no state to lose or restore, and the log's history checks, leases and admission work through it unchanged. It also replaces the relay. Both ends of a link
count its long frames, as HPACK's dynamic table does, so a catch-up crosses once. With 8 hosts behind one feeder, the log sent 5 to 6 KB and the feeder 34 to 35 KB.

Each host uses three feeders, chosen by rendezvous hashing. Its backup asks for another log node than its primary has, since two feeders on one node would be one path.

## What I had wrong
**I priced a round through a feeder as one packet.** The packets then stopped growing with the fleet, but the reports did not: the leader reads one from each host in each round.
A host behind a feeder now costs a quarter of a direct feed, which limits the leader to about 250,000 reports a second. 0.2.0's leader had [read 186,000](one-pacing-rule.md) with half of a core.
In the simulator, with a feeder for each hundred hosts, one seed and half a second of storm:

| hosts | price of a round | reports a second | complete, p50 / p99 (simulated ms) |
| --- | --- | --- | --- |
| 1,000 | one packet | 151,000 | 30 / 38 |
| 1,000 | a quarter of a feed for each host | 128,000 | 32 / 38 |
| 3,000 | one packet | 115,000 | 332 / 423 |
| 3,000 | a quarter of a feed for each host | 117,000 | 147 / 194 |

The simulator models no CPU, and the limit was not reached in these runs. Its hosts also keep a link to every feeder and log node, which real ones do not, and at 3,000 that probably fills the log's links.
On real machines, 4,000 agents sent 242,000 and 254,000 reports a second, which is the limit. They were not run without it.

A feeder first passed on any one node's list of withdrawn credentials, so one stolen node could have spoken through all of them. It now passes on what most nodes say.

## Faults
`small-feeders` ran once on a busy machine. With one of three feeders paused, lagging, split off or killed, the slowest receipt took 63 ms. With all three killed at once it took 1,304 ms, while
the hosts fell back to the log, and no job was refused. Another run, at a load average of 230, had a receipt of 3.8 s, of which acceptance took 2.4 s.

A catch-up and the serving hosts share a feeder's one connection. On a modelled link of 10 Mbit/s, 200 returning hosts kept it full, and a serving host got 11 of its 20 leases. A node now queues only 128 KiB of
catch-up for a feeder, and the host gets all 20. The feeder also counted only heartbeats as a sign of life, so a long catch-up made it start every child over.

## On real machines
[Another entry](figures-before-pacing.md#fleets) has the table. The log's CPU stayed between 5.6 and 7.5 cores from 16 agents to 4,000, and the bottleneck moved to the machines that the agents shared with the feeders.
With 200 agents on each, 2.5 times the price gave 105 / 209 ms in place of 147 / 295, and those machines were still 83 to 95% busy. So the wait for answers does not slow a round enough when the hosts are the limit.
A late report for an earlier round counts as an answer, which may be why.

One 32-core machine showed the same, worse. Agents and feeders shared 16 cores, and each release ran three times in turn (60f61fd6 and 5eb175c7, before the limit on reports):

| agents | 0.2.0, complete p99 | with feeders | the log's cores |
| --- | --- | --- | --- |
| 1,000 | 60, 74, 79 | 71, 85, 92 | 12.7, against 9.6 |
| 4,000 | 224, 286, 949 | 1,261, 1,421, 1,511 | 10.7 to 12.7, against 9.9 |

The feeders took 6 to 8 of those cores. At 4,000, as few as 3,226 guards were working for a time, where 0.2.0 kept them all. Its agents had a larger heap.

**10,000 agents on 40 machines failed.** They had their leases within 15 s of a cold start. Once the revokes began, the one machine that I read lost all of its 250 for a time, and its agents were dialling the log.

### Why 10,000 agents lost their leases
A second run, with 100 feeders on 10 machines, showed the log nodes' link threads at 65 to 90% of a core, two elections within ten seconds of the first revoke, and commits of 1.4 to 8 s.
Every guard stopped, about eight times each. An agent dialled the log as soon as no feeder was in touch with a leader, which is true of the whole fleet in any election.
So 10,000 handshakes met a log that was already slow, and caused the next election. It was the hedger's loop again, in the code that I had added to replace it.

| option | |
| --- | --- |
| Hosts behind feeders never use the log | Rejected on paper. A host whose three feeders die would stop, and a third of the feeders dying takes all three from one host in 27 |
| The log limits its handshakes | Not built. The connections would still arrive, and a fleet without feeders needs fast handshakes after a cut-off |
| **While any feeder answers, a host waits 0.5 s and a random time of up to 0.2 s for each feeder of the fleet** | Built. The fleet then dials 1,000 times a second at most. A host whose feeders are dead still goes at once |

The next run had no election and completed every receipt, at 303 / 600 ms. It also spread the feeders over all 50 machines, so it does not isolate the change; `RedialTest` does.
Between 32 and 127 of each machine's 200 guards still stopped once, in a run whose first seconds had receipts of 2 to 3 s. With [paced requests](request-pacing.md), a guard stopped on at most a few machines.
The price is that a host of a large fleet, whose feeders are up but cut off from a log that the host itself can reach, may lose its lease before its turn comes.

Most of the time at 4,000 agents went on the test machines' tunnels. With four feeders on each of ten machines, halving or doubling the price changed nothing (medians of 139 to 153 ms), and a tunnel's process used 70% of a core.
Even with no revokes, a machine with ten feeders had a round trip of 10 to 13 ms. Counting only a report that covers the last round as an answer gained nothing, and was dropped.

## What ends at 100,000 hosts
This is arithmetic, and was not run.

| | 4,000 | 10,000 | 100,000 |
| --- | --- | --- | --- |
| feeders | 40 | 100 | 1,000 |
| a primary's cycle | 20 ms | 50 ms | 500 ms |
| renewals a second, at the leader and in the log | 16,000 | 40,000 | 400,000 |

- **The cycle grows with the fleet,** since the log's work is held constant and is for each host. At 500 ms it is half of the lag after which an agent gets no lease.
  To go further, a feeder must answer for its hosts with one position and a list of exceptions.
- **Renewals are not limited by any price,** and at 400,000 a second would fill the leader's one core thread. They would have to be granted for a feeder's hosts at once.
- **The registry holds 100,000 hosts,** counting each generation, so it would be full before the first restart.

So even on paper this design ends at a few tens of thousands of hosts.

## When all of a host's feeders die
`small-feeders` once refused two valid jobs in a full test run, and its logs were lost. Three runs on four cores did not repeat that. They showed two moments that use much of a
lease: the leader's death, and the death of all feeders, after which receipts took 1,107, 1,361 and 1,294 ms. I had written that such a host goes to the log at once. It first
dialled its dead feeders again in turn, and then gave them the half second that is meant for a log's return. It now makes its first two attempts on the log, and does not wait if its
feeders served it within the last 3 s. One run then took 675 ms. That this caused the refusals is a guess.
