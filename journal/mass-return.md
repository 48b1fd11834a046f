# Bringing a whole fleet back

## The problem
After a cut-off, every agent wants a connection, the revokes that it missed and a lease, all in the same instant. The target is 99% of
components working within 1 s, at no more than twice the usual requests. Unless stated, each figure is one run of the 4,000 agents
of [large-fleet.md](large-fleet.md).

## First attempts, on a cut-off of 60 s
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
During the return all five nodes were near 5.5 cores, and that was put down to handshakes alone.

## Bytes
A minute of a breach day is 40,000 revokes, at 7 bytes each: 1.1 GB for 4,000 agents. That was built and encoded anew for every link, with
no limit on how much was in flight. Only whole tables were admitted, and an agent that was turned away asked the next node at once.

| option | outcome |
| --- | --- |
| A fixed rate of bytes | On paper: any figure is too slow for one network, and drowns Raft's messages on another |
| Free a place when the bytes are written | On paper: they are then only in the kernel's buffer |
| **Free a place when the agent asks for a lease** | It asks only once it has caught up, so the window runs at the speed of the network and the hosts |
| **Cut the feed into blocks at fixed positions,** and tables into shared editions | Each is encoded once for the fleet |
| **Sort a block by cell and send the gaps** (f31dcae) | By arithmetic, 3.5 bytes a change at 100 million grants. The benchmark's small table gives 2, so it flatters this. The price is that an effect made stale by such a block holds all later revokes until it ends |

The first run with the window was **slower than no window: 2.9 s**. Guards came back in a straight line, at 1,300 agents a second, which
is 32 places on each of five nodes held for 120 ms. The window ended 4,096 changes short of the ledger and left the rest to the agent's turn at the feed, so each
place was held for a lap. It now runs to the end (b128e8e), and has 64 places.

## Handshakes
| option | outcome |
| --- | --- |
| Keep connections through the outage | On paper: TCP's retries are soon a minute apart, and only a link with nothing unacknowledged wakes at once. That needs spare links that never speak, and a way to learn that the network is back |
| Resume TLS sessions | Not built. In a profile of a node's socket threads, the JDK's validation of the certificate was 13 of 48 samples and parsing it again was 9 |
| **Remember each certificate's verdict and name** (17fdbe7) | Removes those, with no ticket keys to look after. No certificate expires, and withdrawal is checked afterwards |
| **End the other attempts at the first answer** (24b7cab) | Dialling one node at a time was thought to cost one handshake. The 2.9 s run had 20,000 in two seconds, as TCP repeats the SYN of every attempt that is still open |

The remembered verdicts (`CachingTrustManager`) were later measured by themselves. With 2,000 different certificates each shown a second time, the server's side of a handshake took
0.48, 0.40 and 0.42 ms of CPU with them, and 1.24, 1.61 and 1.22 ms without, in turn. So they stay.

## Requests
Sixteen agents peaked at 2.9 times the usual requests. An agent kept renewing into the outage until it hung up, and a network that holds
packets delivered those six renewals together. It then moved to its assigned node in the same second. It now asks nothing of a
silent node, and stays a second where it first lands. In `small-cut-off`, where 8 a second is usual, the peak fell from
25, 23 and 26 to 14, 13 and 14 (old and new alternately). All worked after 119 to 180 ms before, and 160 to 197 ms after.

That last change made the simulated flapping link fail, by showing an older fault. A Subscribe that arrived late on an abandoned link
displaced the live one, so that agent got no lease until it gave up on the node. Leases now go to every link of a table.

## Ten minutes
With 400,000 revokes made during a cut, 16 agents on one machine of 8 cores, shared with three log nodes, all worked after 1.4, 1.3
and 1.3 s. That misses the target. They had all connected within the first second; the rest is probably the catch-up, in code that was running for the first time.

## A cold start
On one machine of 8 cores, 500 new agents each needed a table of 500,000 grants while 20 others served. All worked after 11.7 s
with the window, and 12.1 s with its limits taken off. Neither had an election or cost a serving host its lease. Starting 500 agents in one
process took 10 s of that, so the window had nothing to hold back, and this shows only that it does no harm.
Much of an earlier 18 s, for 4,000 agents, was probably each agent spending 50 ms on encrypting its own key into a key store that never leaves memory.

## At size, after those changes
4,000 agents and 40,000 guards on 16 eight-core VMs, at f2e47c7, one run each. After a cut with a minute's revokes, 99% worked in 1.1 s,
down from 2.9 s, with about 4,000 handshakes and not 20,000. With ten minutes' revokes it took 8.7 s, at a steady 600 agents a second or so,
which fits the bytes being the limit. Relays that shared one catch-up among a machine's agents would cut that; the relays that
were tried did not share it. A cold start in which every agent needed a table took 7.6 s.
[shared-catch-up.md](shared-catch-up.md) goes on from here, and finds that the bytes were only part of it.
