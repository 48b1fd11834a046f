# Overlapping the hosts with the first commit

## The problem
A receipt takes four round trips and two syncs: the client's, the revoke's commit, the hosts' and the seal's commit. So does etcd with a
watcher for each host. The only way below that is to ask the hosts while the revoke commits.

## What was built
The leader reads a small entry's rows, and sends every host a *doubt*: a stamp and the cells that it expects to raise. The agent makes those cells unreadable,
scans the slots and answers. Once all are clear the leader proposes the seal, right behind the revoke, and the ledger honours it only if the
revoke raised no other cell under the same registry. Guards refuse a doubted cell as "lease expired" until a feed decides it. Entries of more than eight
revokes, wide revokes and open effects take the ordinary path. Feeds, which no receipt then waits for, were 8 ms apart.

It is 7f53c0b, on top of [gathering](gathering-revokes.md), and fc7bbbb removes it. `models/doubts.pml` there holds in 6,906 states, and fails if the agent
scans before it marks, or lifts a mark on a timeout or on any feed. The code is for timing: marks do not outlive the agent, and the ledger does not store which
entries were foreseen. **It was not run in the simulator,** since the timing had decided by then, and making it safe could only slow it.

## Measured
`full-storm` with 30 million grants for 60 s: 4,000 processes on 16 four-core hosts, 5 nodes. The two sides took turns every 1.7 s, with about 18,500 revokes each.

| ms | accepted, p50 / p99 | complete, p50 / p90 / p99 |
| --- | --- | --- |
| without | 3.8 / 6.1 | 8.7 / 10.7 / 14.6 |
| with | 4.7 / 8.5 | 7.6 / 10.0 / 24.0 |

The bar was a fifth off the p99. It took 13% off the median, slowed acceptance by a quarter, and made the p99 worse. A doubt goes to every host for every entry, where a feed
can carry several, so the leader sends more packets, and [its packets are what is scarce](feeding-through-followers.md). The worse p99 is probably this build's 20 ms wait
before a doubt that is not answered falls back, but the p90 shows that there was no fifth to win.

An earlier prototype without gathering, on eight-core hosts, had said much the same. Its variants took turns every 2 s; p50 / p99 in ms:

| | 667 a second | accepted | 200 a second, between bursts | a burst of 680 |
| --- | --- | --- | --- | --- |
| 0e5b84c | 11.5 / 17.7 | 3.2 / 5.0 | 11.0 / 25.2 | 46 / 71 |
| scanning | 7.8 / 12.6 | 3.6 / 5.4 | 6.7 / 22.6 | 44 / 62 |
| and doubts | 7.4 / 12.2 | 4.6 / 7.5 | 5.4 / 40.6 | 61 / 76 |
| and the seal right behind | 6.9 / 12.0 | 4.6 / 7.4 | 5.1 / 47.6 | 60 / 94 |

## Wrong guess
That gathering would rescue it. At 667 a second nearly every entry is still one revoke.
