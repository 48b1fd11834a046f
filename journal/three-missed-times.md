# Three missed times, and their causes

This joins what other entries measured, and adds no run. Each target is **missed** in 0.6.0.

## A receipt with 200 agents: 12 ms, against 6.5
The goal is half of tuned etcd's time. [A trace of 28 stages](a-round-by-stages.md) was taken when the receipt took 14.0 ms. Compiling sooner then made it about 12, with a round of about 5.5 ms, and the stages were not traced again.

| Of 14.0 ms | ms |
| --- | --- |
| Waiting for the beat, which is half a round | 3.3 |
| The commit | 1.6 |
| The notice to the followers, until the first one feeds | 0.9 |
| The gathering: 200 sends, 200 agents' turns on four threads, and the summaries | 4.1 |
| The seal's commit and the receipt | 2.2 |
| The client and the API, both ways | 0.6 |
| Not accounted for, since medians of stages do not add up | 1.3 |

Without the gathering and the half of it that the beat waits for, about 8 ms are left. So even a fleet that cost nothing would not have reached 6.5.

| Tried | Result |
| --- | --- |
| [Eleven fewer hand-offs, and one beat](one-loop.md) | 0.7 ms off a lone revoke, and half the CPU. A storm's receipt got 1.8 ms slower. |
| [A shorter beat](one-loop.md#a-shorter-beat) | 3 ms less for 70% more CPU. Not kept. |
| [Compiling sooner](a-round-by-stages.md#compiling-sooner) | 2 to 3 ms less in the first minute. Kept. |
| [Other collectors, huge pages, more compilers](a-round-by-stages.md#what-was-tried) | Nothing. |
| [Asking the hosts during the commit](doubts.md) | It did not pay, and was removed. |
| [Shared entries for grants](a-round-by-stages.md#it-was-taken-out) | No less CPU at the peak. Removed. |

The [steps that were not built](a-round-by-stages.md#not-built-and-what-each-could-give) would take about a tenth off together.

## A paused leader: 419 to 451 ms, against 350
These are [three runs at the peak](after-an-election.md#timed-afterwards).

| Until | ms |
| --- | --- |
| The followers have heard nothing for long enough | 250 |
| A new leader is in office | about 295 |
| It accepts again | about 360 |
| The slowest receipt is complete | 419 to 451 |

The silence is [what TCP needs](fast-failover.md) to send a lost packet again, so a shorter one would depose healthy leaders. It leaves 100 ms for the rest, which takes 170 to 200. At 100 revokes a second the whole took
[344 ms](ready-successor.md#cold-code), so the excess comes with the load: about 3,000 revokes and 900 grants have queued, and meet a leader whose code has only been rehearsed. The last 60 to 90 ms were not traced by stage in these runs.
A killed leader needs no silence, and missed its 250 ms in one run of three, with 283. The release's candidate ee48a486 took 476, 398 and 402 ms for a pause, and 360, 257 and 237 for a kill. Its first run was short of CPU.

Tried and kept were the rehearsal, its larger size, sending the oldest revokes first, and hosts that leave a paused leader at once. Together they took it from 866 to under 460.

## A start of the whole log: against 4 s
[The profile](cold-start.md#at-full-size) is of five nodes with 100 million grants, whose starts took 3.1 to 4.5 s.

| Step | s |
| --- | --- |
| The JVM, keys and RocksDB's library | 0.9 |
| Checking the files, and loading the cells | 1.5 |
| Handshakes, the start gate and the election | 0.4 |
| Replay | 0.2 to 1.6 |
| The first acceptance | 0.2 to 0.3 |

All but replay come to 3 s, so a start met the target when its snapshot was young. Replay cannot overlap the rest, since the library takes a commit index only from a leader. Since that profile, busy logs take snapshots after 3 s,
and a node serves 0.4 s sooner. **No start at full size has been timed with those,** and on crowded cores three empty nodes still take 4.7 to 6.3 s, a third of it in the compilers. That entry also lists the collectors, caches and compiler settings that gained nothing.
