# 4,000 agents

## The problem
Sixteen agents say nothing about a fleet whose leases all end together. `bench fleet-hosts` runs 250 agents and
2,500 guards on each of 16 machines, each agent with its own credential, five connections and a small table.
Five 8-core log nodes served them at 667 revokes a second. Each row is one run.

## Feeding them
| design | complete, p50 / p99 | what was wrong |
| --- | --- | --- |
| Followers feed their 1,000 agents all at once, every 25 ms; every link has a heartbeat each 200 ms | 1,944 / 3,339 ms | 107,000 reports a second; and heartbeats on idle links were 20,000 messages a second from each node |
| Every 70 ms, and idle links hear every 800 ms (fcb0e4e) | 233 / 573 ms | The network's tunnel was at 70% of a core, and each node had resent 150,000 segments or more |
| 64 agents every 4 ms, in turns (c2167d9) | 179 / 322 ms, and 184 / 328 | Still above the 200 ms target; a turn comes every 63 ms |
| The feed encoded once, leases and heartbeats in its packet, reports forwarded every 2 ms, a 64 ms lap (7742ed8) | **91 / 114 ms** | Nothing; the log used 6.7 cores in all |
| The same with a 36 ms lap | 68 / 111 ms | 60% more reports, 7.3 cores, and 30% more CPU on the hosts, for the same p99 |
| The 36 ms lap through relays (36c6fcc, removed in d098784) | 59 / 113 ms | See below |

The last three rows are not a clean comparison with the first three. Their machines lost almost no time to other tenants,
were 1.2 ms apart and not 1.8, and the benchmark's host processes had another collector. A first run of the new code with
ZGC gave 1,647 / 4,995 ms: four of the 16 host processes each froze for 10 to 17 s. A bulk revoke in the same run was the
first suspect, but the freezes began before it. On one machine, ZGC stalled hundreds of a process's 2,500 guard threads
for want of allocation buffers, and with the parallel collector the freezes were gone. Some of the old 322 ms may have been that too.

Rounds of 1 ms for 16 agents were tried, since a round then costs the hosts nothing. They made p99 worse, 30 ms against 21,
because the leader sent 44,000 packets a second. At 2.4 ms it was 14, on the quieter machines.

## Relays
A relay that ends TLS could forge a report, and so a receipt, or drop a revoke from the feed. One that shares a single
feed among its agents and still cannot lie needs the feed signed or hashed for each agent, and a second channel in the agent.
It would save bytes, and the steady limit was packets. So the relay that was built kept each agent's TLS from end to end, and
carried the links as HTTP/2 streams on one connection for each node, with a millisecond's messages in a packet. It needed no
credential, and no change to the agent. It merged packets and not contents: the node still encrypted the feed for each agent.

With one on each host machine, a follower sent 35,000 packets a second where it had sent 105,000. The median fell by 9 ms, p99
did not move, and the log's processes used 7.5 cores against 7.3. **Direct fan-out stays.** It is inside the target by 86 ms,
and a relay is one more process whose loss cuts off 250 hosts. It also puts all their handshakes on one thread of the node: on a
starved machine, 600 agents behind one relay were still timing out and dialling again 20 s after the same number, connected directly, had all worked.
A relay that shares contents would earn its place after long outages, where bytes are the limit: see [shared-catch-up.md](shared-catch-up.md), where one was built.

## An agent for each host, or one in each component
For the same 4,000 guards, 16 agents gave 19 / 29 ms and cost the log 5.6 cores; 4,000 agents gave 114 / 277 ms and
10.2 cores, and each would hold its own 400 MB table. An agent for each host is the default. Embedding stays, as the same
code, for a component that is alone on its machine.

## Where one Raft group stops being enough, on paper
| limit | arithmetic | reached at |
| --- | --- | --- |
| The leader's core thread, which reads every report and visits every table for each seal | In a profile of 1,000 agents on a busy machine, 0.11 of a core grew with the fleet and 0.15 did not | about 8,000 agents |
| Connections | Every agent connects to every node, and a node takes 20,000 | 20,000 agents |
| The followers' sockets | The shorter lap added 46,500 feeds and reports a second for 0.63 cores, so 14 µs a pair. An agent has 19 a second, and four followers have four threads each | about 60,000 agents |
| Ordering renewals | 100 entries a second whatever the fleet, and about 60 bytes a second for each agent | over 100,000 agents |
| Ordering revokes | One apply thread is full at 150,000 to 200,000 a second | over 200 breach days |
| Sending revokes | 7 bytes for each revoke and agent, at 1 Gbit/s from each of four followers | 18,000 revokes a second with 4,000 agents |

The first limit is lifted by having each follower report its own tables as one, and the second by fewer spare links. Neither needs
a second group. Only a revoke rate above the apply thread's does, and a second group would not help the last row, since every host needs every revoke.
