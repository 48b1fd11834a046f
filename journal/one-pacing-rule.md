# One pacing rule from 16 hosts to 10,000

## The problem
Behaviour switched at five fleet sizes, so the runs on 16 and 40 hosts said little about a large fleet, and nobody could say what happened at 300.
And 4,000 agents had a p99 of 176 ms, where an earlier run had 114, for a cause that was never found.

## The rule
Work that grows with the fleet draws on a token bucket, at a price for each host. A small fleet never empties the bucket, so the constants
that were [tuned on 40 hosts](feeding-through-followers.md) still give the same behaviour there.

| | before | now |
| --- | --- | --- |
| who feeds | the leader up to 16 hosts, and then all of them moved at once | the leader's share falls from all at 16 to none at 32; one more host moves a sixteenth of the others |
| the feed | laps above 64 hosts, larger rounds above 1,024 a node, and a correction for uneven nodes | round robin at 30 µs a feed |
| [hedging](receipt-tail.md) | off above 256 hosts | a host is late after 10 ms and 1.25 cycles; scans cost 2 µs a host |
| looks for seals | unspaced below 500 hosts, then 1 ms for each 500 | 0.5 µs a host |
| heartbeats | every spare link quiet above 500, all in step after an election | spare links beyond the 500th are quiet, each at its own phase |
| reviews of certificates | all links at once, twice a second, on the threads that feed | a timer for each link |

The limit on unreported revokes looks like a switch at 100 hosts, but is a sum with a cap for each host, and stays.

Feeding everyone through the followers would have removed the first row altogether. It tied at 16 hosts, but cost the log 4.7 cores against 3.0 at 40.

## On one machine
`verification/bench/fleet` on a quiet 32-core VM, at e4a67e2d: 667 revokes a second, 50,000 grants, 10 s of warm-up and 8 to 12 s measured, one run each. The five nodes and
the revoker were pinned to 12 cores, and the hosts to 20. A thread for each guard, and 32,768 threads in all, left room for fewer guards than the target has.

| agents | guards | accepted, p50 | complete, p50 / p99 (ms) | reports a second | the log's cores | the leader's core thread | a follower's network threads | the hosts' cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 160 | 2.3 | 5.2 / 12.9 | 10,000 | 7.8 | 0.36 | under 0.06 | 1.1 |
| 256 | 2,560 | 10 | 39 / 70 | 97,000 | 9.9 | 0.38 | 0.67 | 4.3 |
| 999 | 4,995 | 23 | 130 / 511 | 186,000 | 10.3 | 0.54 | 0.90 | 10.4 |
| 3,996 | 7,992 | 117 | 487 / 1,302 | 143,000 | 10.2 | 0.64 | 1.01 | 16.1 |
| 9,999 | 9,999 | 882 | 5,495 / 8,993 | 46,000 | 10.2 | 0.70 | 0.95 | 19.9 |

**These runs do not show the targets of 60 and 150 ms, and say little about them.** From 256 agents on, the log's 12 cores had 0.7 to 1.3 idle, and acceptance,
which involves no host, rose with the rest. At 9,999 the hosts had no idle time either, and most guards lost their lease for a while. No run had a violation, an election or a wrong receipt.
The code before this change had 338 / 974 ms at 3,996 agents, but a host process failed at its start, so the two do not compare.

They do show the cost. A feed and its report take about 30 µs of a follower's network threads, loopback delivery included, and that stops growing once the
bucket is empty. At 256 and 999 agents the leader was hedging steadily, since starved hosts are late: its network threads took 1.3 and 1.7 cores.
**The gain from hedging above 256 hosts is not measured,** only this cost.

No tree was built. It would take packets off the followers, but these runs cannot tell whether that is the limit on separate machines, and
[the last relays that merged packets](large-fleet.md#relays) did not move the p99.

## Where one Raft group stops being enough, on paper
| limit | arithmetic | reached at |
| --- | --- | --- |
| A receipt waits for a cycle | 7.5 µs a host with four followers, and about 20 ms for two commits and the hops | 60 ms at 5,000 hosts; 150 ms at 17,000 |
| Connections | every agent connects to every node, and a node takes 20,000 | 20,000 hosts |
| The leader's core thread | reports that answer feeds are capped at 133,000 a second; renewals add 8 messages a second for each host | not below 10,000, where it was at 0.70 of a starved core |

More feeding nodes would lift the first two. A second group would not, as every host needs every revoke.

## Removed
Encoding blocks ahead of need, and sending a returning host's first lease out of turn, had only been [measured in a bundle](shared-catch-up.md#the-hosts).
The second can save one cycle at most, of a return that takes 400 ms or more. Unpacked catch-ups served no released agent.

## Relays stay
250 agents were cut off while 400,000 of 2 million grants were revoked. All the nodes' traffic to agents went through one 62.5 Mbit/s queue, which is those agents' share
of four followers at 1 Gbit/s in a fleet of 4,000. One run each, in a network namespace of a busy machine.

| | sent in the 12 s after the heal | guards that work |
| --- | --- | --- |
| direct | 93 MB, a full link | 119 of 250 after 17 s |
| one relay | 26 MB, the live feed included | 99% after 1.2 s |

The bytes alone predict about 10 s for the direct run. The window of 64 MB lets all 250 transfers start together, and the queue that they build
probably delays heartbeats until agents hang up and start again. A window that follows the link's rate was not tried.

A relay's withdrawal is enforced at the log: an agent names its relay's credential when it subscribes, and a node then sends it no hashes. The alternative was
for the relay to follow the log's withdrawals, but a stolen relay would simply not do so.

## What went wrong
- **Hedging at every size made overload worse.** With 1,000 agents on a starved machine every host was late, and the leader fed them all again: its network
  threads took 0.67 of a core, and a follower's 0.46. It now hedges only while its own cycle would be shorter than the time that counts as late.
- **A link was a record,** so each lookup hashed its certificate. With the hedger's scan, that showed among the top frames of the leader's core thread.
- **The first timed runs gave nothing.** The benchmark opened its guards before their agents. A guard without an agent polls every 50 ms, and 10,000 of them took 20 cores.
