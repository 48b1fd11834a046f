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

Relays were not built. The limit here is packets a second at each log node, which is what a relay on each
machine would remove, so they may well earn their place at this size.

## A cut-off of 60 s
| | 99% of guards work after | all | meanwhile |
| --- | --- | --- | --- |
| JDK TLS, a seal whenever one is possible | 6.2 s | later | Every revoke got a seal of its own that listed 4,000 tables. Accepts took 931 ms at the median, and 6,889 of 80,040 receipts did not reach the client in time |
| BoringSSL (58952e4), large seals spaced (98d6522) | 3.5 s | 4.3 s | Every receipt arrived. Accepts took 66 ms at the median but 5.7 s at p99 |
| the same, and receipts no longer sum every component | 2.2 s | 3.5 s | Accepts 32 ms at the median, 4.3 s at p99 |
| naive: every node is dialled at once, and table transfers are not admitted (1f5e293, removed in 9a5733c); a 20 s cut-off | 3.8 s | 4.1 s | Accepts 7 ms at the median, 305 ms at p99; its jars for the agent and log were naive, and the rest had the 32-host receipts |

No run had an election. The first row was a surprise: a fleet that is wholly cut off was expected to be the log's
easiest load. The 5.7 s was put down to each receipt summing 40,000 components. That guess was mostly wrong: it was 4.3 s once de6076a had removed the sum.
The likelier cause is size. Some 2,900 receipts complete together, and each named 256 hosts; they now name 32, which cut the
slowest accept on one machine from 779 to 285 ms. The 60 s cut-off was not run again after that.
The naive recovery was slower but did not collapse, and no agent needed a whole table, so admission went untested here.
During the return all five nodes are near 5.5 cores, so CPU is what keeps it above the 1 s that 16 agents manage.

## An agent for each host, or one in each component
For the same 4,000 guards, 16 agents gave 19 / 29 ms and cost the log 5.6 cores; 4,000 agents gave 114 / 277 ms and
10.2 cores, and each would hold its own 400 MB table. An agent for each host is the default. Embedding stays, as the same
code, for a component that is alone on its machine.

## Where one Raft group stops being enough, on paper
The group orders one entry for each revoke request, one for each seal, and at most 100 a second for renewals,
whatever the fleet's size. Its one apply thread is full at some 150,000 to 200,000 revokes a second, over 200
times a breach day. The fleet loads the nodes' sockets instead: an agent costs about 25 messages a second in
each direction, and its share of the feed adds 62 µs of waiting for each agent on a node. At 200 ms that is
about 2,500 agents a follower. So fan-out needs another tier at about 10,000 agents, long before ordering needs a second group.
