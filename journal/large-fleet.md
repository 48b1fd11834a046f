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
| 64 agents every 4 ms, in turns (c2167d9) | see docs/performance.md | |

Relays were not built. The limit here is packets a second at each log node, which is what a relay on each
machine would remove, so they may well earn their place at this size.

## A cut-off of 60 s
| | 99% of guards work after | all | meanwhile |
| --- | --- | --- | --- |
| JDK TLS, a seal whenever one is possible | 6.2 s | later | Every revoke got a seal of its own that listed 4,000 tables. Accepts took 931 ms at the median, and 6,889 of 80,040 receipts did not reach the client in time |
| BoringSSL (58952e4), large seals spaced (98d6522) | 3.5 s | 4.3 s | Every receipt arrived. Accepts took 66 ms at the median but 5.7 s at p99 |

No run had an election. The first row was a surprise: a fleet that is wholly cut off was expected to be the log's
easiest load. The 5.7 s was put down to each receipt summing 40,000 components, which de6076a removed.
During the return all five nodes are near 5.5 cores, so CPU is what keeps it above the 1 s that 16 agents manage.

## Where one Raft group stops being enough, on paper
The group orders one entry for each revoke request, one for each seal, and at most 100 a second for renewals,
whatever the fleet's size. Its one apply thread is full at some 150,000 to 200,000 revokes a second, over 200
times a breach day. The fleet loads the nodes' sockets instead: an agent costs about 25 messages a second in
each direction, and its share of the feed adds 62 µs of waiting for each agent on a node. At 200 ms that is
about 2,500 agents a follower. So fan-out needs another tier at about 10,000 agents, long before ordering needs a second group.
