# Making a log node's return cost what it missed

## The problem
A follower that was down for 30 s needed the whole snapshot. At 4 Mbit/s, one of 16 MB never arrived: eight chunks were
asked for at once, the last timed out, and the copy began again. A copy of 379 s finished and was followed by another,
since the leader had dropped the entries after it. To delay that, a leader took no snapshot while it sent one, and one
such leader then replayed for 23.5 s at a cold start.

## Keeping entries
The library drops entries at each snapshot, and has no setting for it.

| Option | Verdict |
| --- | --- |
| Tell it of snapshots rarely, and start from checkpoints of our own | On paper: a second kind of saved state to check and repair, and a start reads the whole log |
| Replace its log manager by reflection | On paper: [such writes](fast-failover.md) were taken out before |
| **Keep the entries below it, and answer its order to install with ordinary appends** | Chosen. A follower needs no new code |

## Figures
All ran on four cores of an overloaded machine, with three nodes, two agents and the load on the same cores. Each is one run.

| Case | Result |
| --- | --- |
| 16 MB over 4 Mbit/s | Ready in 39 s, with 18 MB sent, which is 82% of the link's rate |
| Down for 45 s at 4,000 revokes and 1,300 grants a second | No snapshot, and ready in 38 s |
| An empty disk under that load, copying at 4 MB/s | One snapshot, and ready in 61 s |

The checker then found all 865,709 accepted revokes and 252,553 confirmed grants.

**Replay is slow, so a small state now returns later than it did.** It ran at about twice the live rate, where a copy of
that state takes seconds on a quick link. Choosing by size would need the link's rate, and was not built.

## Bounding a replay
A cold start in that run replayed for 17 s, beside a build. A busy log now takes a snapshot every 3 s.

| At 2,000 revokes a second | Replay, s | The nodes' cores |
| --- | --- | --- |
| Every 11 to 15 s | 0.9 | 2.3, beside a build that took some |
| Every 3 s | 0.3 | 2.8 |

One pair, at a random point of the interval, proves neither the gain nor the cost. The bound follows from the interval.
Its cost in processor time and compactions should be measured at the full size, on a quiet machine.

## A start that reads little
Tables beyond 256 MiB are read after the start. Deferring all would have cost a small node with damage one more restart,
for no gain. A node that stopped before it had read them all reads them first next time, or damage that RocksDB meets
first would stop it at every start. This is tested, but was not timed at a large size.
