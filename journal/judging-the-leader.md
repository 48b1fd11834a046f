# Judging a leader by its service

## The problem
A follower that hears heartbeats does not campaign. So a leader that [could not be dialled](bugs/unreachable-leader-keeps-the-lead.md)
stopped the fleet for as long as that lasted, and one with slow links made receipts take 1 to 3.4 s. But poor service
alone must cause no election, since the whole network or every machine may be slow.

## Options
Only the last was built. The others were turned down on paper.

| Option | Why not |
| --- | --- |
| Followers give up a leader under which nothing commits | It deposes every leader of a slow network, and an idle log commits nothing |
| An entry of each follower's times the whole path | Every replica would have to ignore it, and it says nothing of who would do better |
| All nodes time all links, always | Five nodes would make 400 more calls a second, and idle links always look better than loaded ones |
| **The leader times its own links, and on a complaint has the followers carry the same bytes** | Chosen. It costs five nodes 120 empty calls a second |

The leader can judge itself because its probes share a connection with its heartbeats. If they stop, so do those. A
ground must hold at every look, and the rival must win every trial, so noise favours the leader.

## Figures
Three nodes, an agent and a guarded worker ran as processes on four cores of a machine at a load average near 130. Each
had a network namespace, behind a packet filter. Three callers revoked in turn, which is far below the peak. Each fault lasted 6 s.

| Fault | A new leader after, s | Longest gap in receipts, s | Lost work, s |
| --- | --- | --- | --- |
| The leader's ports are dropped | 0.73, 0.74, 0.74, 0.84 | 0.76 to 1.12 | 0 |
| Its round trips are 200 ms longer | 1.72, 1.72, 1.76, 1.81 | 0.84 to 1.43 | 0 |
| Its packets of over 600 bytes are lost | 0.82 | 0.79 | 0 |
| Each of its connections carries 30 kB/s | 0.85 | 0.79 | 0 |
| It is stopped for 140 ms of every 150 | 1.71 | 0.47 | 0 |
| Every round trip is 200 ms longer; every link loses 3% | none | 0.52; 0.13 | 0 |
| Every link is narrow; loses large packets | none | 6; 6 | 3.5; 4.1 |

Three runs at 2,000 to 4,000 revokes a second, six minutes in all, saturated those cores and had no needless election.

From the verdict to a leader in office took 17 to 190 ms on quick links. Up to 45 ms passed before the library began,
and 100 ms more where it could not catch the successor up. A cluster's first hand-over then took 145 ms, and later
ones about 20. The core needed 4 ms at most. So what taking office costs is cold code in the election itself.

Two drills ran once each on the same four cores, which they saturate. Neither had a violation.

| Drill | A new leader after, s | Longest stall of acceptance, s | Slowest receipt, s | Lost work, s |
| --- | --- | --- | --- | --- |
| `small-half-leader` | 0.97 if it cannot be dialled, and 1.83 if it is slow | 1.9 | 2.3 | 0 |
| `small-lost-site` | 1.5 after the split, and 2.1 after the power cut | 3.5 | 7.4 | 0.5 |

**The second misses every target.** Its receipts took over 0.5 s before any fault, so it needs a run on more cores. The
election after the power cut took three terms. Split votes are the likely cause, as a bare majority needs every vote, but
the logs do not show that. Followers also gave up a sound leader once, after the load had ended.

## Mistakes
- **The library's hand-over is not enough.** It waits for the successor to catch up, which a clogged link prevents, and
  refuses until the leader has replayed its log. The leader now sends the call to campaign itself after 100 ms.
- **A follower stopped complaining after a second,** when its leader's last probe was too old to show its release. The
  runs above all ended sooner, and hid that. One drill did not, and lost 0.4 s of work.
- **A candidate gave up after 120 ms,** which is less than cold code or two round trips between regions take. In a drill
  with three regions, the lead's return took two terms.
- **Entries counted as applied once they were handed to the replica,** so a node in a long replay looked 4,096 further on.

## A leader that is slow within itself

Links and timers can be prompt while one thread crawls. A busy core looks the same from outside, and its load would follow the
lead. Processor time tells them apart. The leader times its proposals, its reads and an empty task on its core, and takes the
core's share of a processor. A follower works for 15 ms in its trial, and is charged with the leader's work at the speed that it
got. Only 250 ms of work is charged, since admission allows no more, so a core that spins goes too. If that was load after all, the
next leader is charged in full for ten minutes, so the mistake is made once.

Handing over on trial, and backing off if nothing improved, was the other design. It was not built, as every overload would begin
with an election.

Each kind of thread of a real leader was then stopped by `ptrace`, for 3.5 s or for 450 ms of every 452. There were three nodes and
an agent, and callers asked every node. These are single runs on four cores.

| Threads | Stopped: the longest gap in receipts, s | Crawling |
| --- | --- | --- |
| The core | 0.8, and a new leader | 2.0, and a new leader; both followers had just resigned |
| The library's for applying, or for proposals | 1.5 and 1.6, and a new leader | 0.5 and 0.9, and a new leader |
| Links to the other nodes; from them | 0.3; 0.1, and a new leader | not tried |
| The API's, the agents', the history's, the rows' | 0.07, as the other nodes serve | the same |
| The log's disk, timers, watches, workers | 0.07 | not tried |
| The library's for reads, or for heartbeats' answers | 0.07, but **no read for 3.5 s** | reads take 1.8 and 0.9 s, and the leader stays |

The stopped runs came first. They led to timing reads, and to halving the second that a leader may commit nothing, unless its
machine is starved. No host's renewal was more than 1.7 s old.

My first version ran trials whenever the leader was slow, which took 3% of the processors of nodes that were all starved alike.
It now runs none that even a perfect result would lose.

A leader with bad links stays if every majority needs it, since every commit would cross those links under any leader.
