# A faster failover

## The problem
Accepts stalled for 0.3 to 1.0 s when the leader failed. The aim is 150 ms after a kill, and 350 ms after a pause or a cut-off. The waits were fixed: 120 or 400 ms of silence, then turns 80 ms apart
by name. At peak the followers' logs end in different places, so the first in turn often could not win, and dead members kept their turns. All of it was
done by writing to the library's private fields, on the real clock.

## Options
| option | verdict |
| --- | --- |
| Another library, or a fork | Not needed, as the seams below were enough |
| Skip the pre-vote when the leader's connection closes | On paper: one reset connection would depose a sound leader |
| Everyone campaigns at once, and the longest log wins | On paper: two of four survivors can both get a pre-vote |
| **Compare log ends first, by way of the pulses, and take turns among those that can win** | Chosen. One round trip, and none after a pause, since the asking starts at 100 ms |
| A silence under 250 ms | Not tried: TCP sends a lost packet again after 200 ms |

A shorter silence risks elections on a starved machine. So a follower does not count its own delays, and allows up to the old 400 ms to a leader that has just been slow.

| was | now |
| --- | --- |
| The two timers and the time of the last heartbeat | The library's timer factory hands out timers that we fire, and the options' getter says that the timeout is 0 once we have given the leader up |
| The ballot box, for early notice of commits | The notice becomes a heartbeat from the leader |
| The log manager, for the log's end and the members | Our own store, and the configuration manager that the library gives it |
| The same, to drop entries | A second snapshot does that |

## Mistakes
- The first version read the node's role again just before firing a timer. A node that had become a candidate in between would give its election up at once. That probably caused the second election in one run of four.
- The extra wait for slow networks was first added to the wait after a closed connection too. On a busy machine that was 200 ms, for evidence that needs none.

## Starting
A new JVM loads 9,300 classes before it serves. Three empty nodes, started together until one is ready, on 32 cores at a load average of 40 to 55:

| | seconds |
| --- | --- |
| as it was | 3.5, 3.8, 3.9 |
| JSON, TLS and Vert.x set up on other cores | 2.7, 2.7, 2.8 |
| the ahead-of-time cache alone | 2.0, 2.8 |
| both | 2.0, 2.0, 2.3 |

The cache fits one JDK build, so it cannot be shipped. The JVM records one only at a clean exit, which a node may never reach, so a throwaway log is the training run.

## Returning
A cut-off agent dials one node every 240 ms. Of three nodes, one was held by the patient attempt and each other was tried only every 550 ms, so a dead one could cost over a second. Dialling faster would break
the limit of four dials a second. Instead, a dial that is refused, or that finds a node with no leader, is followed at once by one more, and an unanswered one may be replaced after 200 ms.

## On real machines
[performance.md](../docs/performance.md) has the figures. On one busy machine, `FailoverIT` went from 277 ms to 140 and 164 after a kill, and from 525 ms to 335 and 360 after a pause, before the client was changed.

- **A kill is not always under 150 ms.** The followers took their new leader 85 to 125 ms after the signal. The kernel probably frees a process's memory before it closes
  its sockets, which we did not measure. If so, a larger heap is slower, up to the 250 ms of silence.
- **One real partition of five stalled for 458 ms** in the first run; the others took 288 to 332. Followers that had themselves been cut off just before took that gap for a slow leader, and allowed it 400 ms.
  Such gaps no longer count. The second run still had one of 395 ms, the first of its nodes' lives, where the new leader was in office after about 300.
- **The client's faster search** was lost in the noise of real failovers on a busy machine. Against nodes whose lead a test moved, 40 times each, a call reached the new leader
  after 9 ms at the median and 14 at most, against 33 and 57 without it.
- **A full restart took 2.1 to 3.3 s from SIGTERM.** In the slow one, the leader waited a second to hand over, and its successor replayed for a second. A snapshot at an orderly stop might cure that, and was not tried.
- The return after a cut-off was not run on these machines with the old dialling, so its gain is known only from `RedialTest`'s simulated network. The slowest of 1,000 returns fell from 850 to 400 ms with one of three nodes dead, and from 1,100 to 450 with one that had no leader.

## To the complete receipt
The later aim was a slowest receipt of 200 ms after a kill, and 400 ms after a silence. **The first is missed, and the second is met only by a successor that has led before.**
These are two runs of `medium-failover`, with five log nodes on four-core virtual machines.

| the leader is | slowest receipt, ms |
| --- | --- |
| killed | 859, 444, 658; 374, 694, 556 |
| paused, and its successor has not led since it started | 880; 1,065 |
| paused, and its successor has | 347, 324; 396, 430 |
| back, after 5 s | 90 at most |

A leader that was cut off and then lost its power, at 100 million grants, cost 690 ms, and 63 ms when it returned. There are two causes.

- **A killed node's sockets close late.** With 1.1 and 2.0 GB in use, a peer saw the close 96 and 129 ms after the signal, presumably because the kernel first unmaps the memory. A new leader is in office after 170 to 300 ms.
- **A new leader's code is cold.** A follower never runs the API's or the leader's part of a revoke. In a wall profile, the quick compiler was busy for the 2.5 s after the election, and the other samples were spread thinly over code that ran for the first time.
  Acceptances came in lumps that were 100 to 300 ms apart. It is not the network: the congestion windows and pacing rates were ample.

| tried, with two kills each at 100 million grants | slowest receipt, ms |
| --- | --- |
| Nothing | 652, 705 |
| Compiling the training run's methods early (`AOTCompileEagerly`) | 1,241, 651 |
| Six compiler threads, of which two are quick | 805, 828 |
| Only the quick compiler | 388, 489 |
| ZGC, at a busier time | 1,199, 1,343 |
| Shenandoah with huge pages, at that time | 783, 899 |
| G1 with huge pages, at that time | 306, 534 |

None reached 200 ms. The two best cost something in every other second: slower code, or the collector's pauses. G1 also slowed a cold start. So none was kept.
A silence of 100 ms would find a killed leader no later than its sockets close, but healthy leaders on these machines stalled for longer than that about once a minute.

`Preloader` stays for the gains under [Starting](#starting) and in [command-start-up.md](command-start-up.md), and `HeapGoal` for that in [heap-growth.md](heap-growth.md).
