# A host keeps its lease while any path could bring one

## The problem
Testers showed four ways in which a delay cost leases that a plain failure did not: [a far host](bugs/host-half-a-second-behind-gets-no-lease.md), [slow feeders](bugs/slow-feeders-cost-every-lease.md),
[paused feeders](bugs/paused-feeders-cost-far-hosts-their-leases.md) and [a balancer's cut-off node](bugs/agent-stays-on-cut-off-node.md).

## The leader's test of lag
The plan was to judge a host by whether it advances. That fails between lone revokes: for a whole round trip, a far host's requests look just like those of a host that hears nothing.
What the leader sees as lag is the feed's way out and the request's way back. That is also how long a lease takes to become usable. So one limit is enough: a host is turned down when less than 1.5 s of a lease would be left.

The test decides only who works and who delays receipts. A lease is usable only once the table has reached its position, whatever the leader allows, so `lease.pml` grants every request.
The allowance first changed with no model, and `lag.pml` came afterwards. It fails with one second, with no limit, and with a limit of over a lease. `LagSimulation` catches a planted bug on each side in 10 seeds of 10.
The model's first version let a broken feed stay uneven, and had 24 million states. It now has 34,000.

## Wrong guesses
- **I took the allowance for the only cause.** At 700 ms the simulated host still lost its lease, and the leader had turned down nothing. A trace showed ever fewer answers to its requests: the node dropped leases whenever the link was full.
  A feeder's link had [the same fault](bugs/full-link-costs-a-feeders-leases.md).
- **I let no late lease count as an answer.** With commits of 2.5 s, hosts then left their own nodes and stayed away, which `SlowLogTest` caught. It now holds only for a feeder's leases.
- **I expected to win the paused feeders' case by cutting waits.** Without the knock and the 500 ms, guards still stopped for 0.6 s. A link takes too many round trips, so it has to be there beforehand.

- **I budgeted with a lease of 3.5 s.** A guard begins no effect with under 1.1 s left, so it stops 2.4 s after the last request that was answered. With the wait for the next request and its way, a fault has under 2 s.
  My first tests looked at the agent's lease, and passed with waits that stopped guards.

## A fleet must not act as one
Whatever is wrong with a node or the log reaches thousands of hosts in one instant. These are from the simulator, with 120 hosts, or from `Redial` alone.

| Trouble | Before | Now |
| --- | --- | --- |
| A site's only node trails by 0.6 s for 2 s | 42 moves among its 40 hosts | 15 at most. Each leaves within its own share of 5 s, or when its lease runs short |
| The log commits nothing for 1.2 or 1.5 s | 105 and 120 hosts moved | None. Heartbeats show that no entry is applied, so no path is better |
| The leases of 10,000 hosts are all late | All knocked at once, by reading | 2,000 a second, with 100 feeders |
| Stalled feeders have been silent for 1.5 s | Every host hung up, and dialled the log past its queue | A host whose knock has connected keeps its place |
| A host relies on the log | It dialled all five nodes | Two |
| No host of a feeder has a lease | All reported singly | Four at most |

A node also lets the next batch in only once its loop has had a turn. That has no test of its own.

The log also stands still if all feeders' requests are lost, so that excuse lasts only 0.55 to 0.85 s. A full second stopped guards.
Delaying a move had a trap. By the time a host's turn came, its parent had announced the old target while the feeds still lagged, and so no longer seemed to trail. The verdict now stands until the table catches up.

## All feeders are paused
These are single runs between machines, with 2,016 hosts, 24 feeders and the peak's load. The feeders stood still for 12 s.

| | Guards that stopped, of 20,160 | The slowest receipt of the pause |
| --- | --- | --- |
| 0.6.0, on other machines | 6,117 | |
| 75cbe4a0 | 521 | 2,722 ms |
| With warm handshakes and paced knocks | 1,158, for up to 1.5 s | 3,800 ms |
| And two links in place of five, and a request that goes beside the catch-up | 191, for up to 0.3 s | 2,341 ms |
| **And an idle link, made beforehand** | **0** | 1,256 ms |

I had rejected idle links twice, for their cost and since they let a whole fleet in with no queue. But 2,000 handshakes on busy nodes took about a second, and nothing else could win that back.
The third row may be worse than the second by the machines alone, or because the queue lets fewer in. I did not find out.

The idle link is used only when all feeders are silent or the lease is late. Otherwise an election's news would come by it first, and bring the fleet to the log.
It costs each node 400 connections and 500 heartbeats a second, and as many sends at each change of leader. The log used 7.2 cores in that run and 7.4 in the one before, so that cost is within the noise. The cost to an election was not measured.
In that run, acceptances took up to 846 ms in the pause's fifth second, against 278 before. Hosts were then opening their second links.

No format changed. On one machine, with 36 hosts and six feeders paused for 5 s, no guard stopped with new agents beside 0.6.0's nodes and feeders, nor the other way round.

Over 32 feeders there are no idle links but for far hosts, since five nodes could not feed 10,000 hosts at once. That is a guess: no such pause was run.

## After a cut-off
The whole fleet was cut off for 20 s at the peak, and 99% should work within 1 s of the heal.

| | Half work | 99% work |
| --- | --- | --- |
| 0.6.0, on other machines | | 1.84 s |
| Feeders probe every node, and hosts give them 0.5 s | 0.74 s | 3.18 s |
| The same, with the rest of the pause's fourth row | 0.90 s | 1.52 s |
| And [a quicker catch-up](bugs/one-node-returns-its-site-slowly.md) | 0.92 s | **1.38 s** |

A feeder used to dial one node every 240 ms, in any region, and so often fetched its site's catch-up from afar. A bare connection costs a node little, so it now tries them all every 80 ms.
Dialling them all with TLS would have sent a starved log thousands of handshakes a second.

**The aim is missed.** In the last run, nine hosts in ten had caught up after 0.77 s, and then waited for the leader, whose acceptances took up to 880 ms in that second.
Every feeder took the first node of its site in the list, which in the east is the leader. Each now prefers its own node.

## Not done
- The leader still says nothing when it turns a request down. An older agent hangs up on a message of an unknown kind, so a refusal needs a new version of the link.
- `Nodes` and `Redial` still each judge a parent, and both have grown. The agent passes two flags from one to the other. The simulator runs only `Nodes`, so nothing tests the two together at a fleet's size.
- Slow feeders were run only in the simulator, where hosts have their links to the log from the start.
