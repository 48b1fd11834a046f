# One loop for a revoke

## The problem
A revoke that waited for its receipt woke 24 threads in a row, or 30 if a follower fed its host. A profile of an earlier release had given sleeping and waking 26% of the
CPU, and the core's logic 10%. With 200 agents the product was level with etcd, while a prototype with one loop, on the same Raft library, took half the time.

## What changed
| step | wake-ups in a row that it removes, with a feeding follower |
| --- | --- |
| A link between nodes is written on the caller's thread | 2 in each commit, 1 for the commit's notice and 1 for the summary |
| An entry is appended on the thread that proposes it | 1 in each commit |
| The thread that learns of a commit applies it | 1 for the revoke and 1 for the seal |
| Agents' links are on the core's loop | 1 for the feed and 1 for the report |
| The receipt is built beside the history's write | 1 |

That leaves 13 where the leader feeds the host: the API, the core, four for each commit (the follower's link, its disk, the leader's link, the applying thread), the agent, the core
and the API. A feeding follower adds three. These are counted from the code, and hold only while each loop is asleep when it is wanted. A busy loop is given a task as before, and then
needs no wake-up either.

## Counts
Each commit ran `bench fenceline-singles` once, with three nodes, four hosts and 50 lone revokes a second, on four cores of a machine whose other cores were busy. Wake-ups are the nodes'
voluntary context switches in 7 s, with everything that they do when idle, divided by the revokes. The compilers are left out.

| after this step | wake-ups | of which the links between nodes; agents' threads; the core | CPU, ms | packets |
| --- | --- | --- | --- | --- |
| None | 217 | 81; 17; 18 | 33 | 89 |
| Writes on the caller's thread | 196 | 55; 17; 20 | 32 | 87 |
| Appends on the proposing thread | 192 | 55; 16; 19 | 33 | 87 |
| Agents on the loop, and commits applied by their thread | 169 | 54; 0; 15 | 33 | 87 |
| Not blocking, and the beat | 133† | 43; 0; 9 | 34 | 76 |
| Early receipts | 157† | 51; 0; 12 | 35 | 90 |

† The machine was so slow in these two runs that revokes overlapped and shared commits, so they show no gain. Neither step should change the count for a lone revoke.

**The wake-ups fell by 22%, and the CPU did not fall.** I had expected it to follow them. Here a thread spent 130 to 240 µs each time that it woke, the kernel had under a quarter of the samples, and no
Java method had 1%. So the work seems to cost what it does because its code is cold in the caches, on whichever thread it runs. The times of these runs varied by a factor of four, and are left out.

## On a quiet machine
`verification/bench/suite lone fleet` ran three times in turn on 32 cores. The second commit also has the parents' summaries, the new rounds and fewer probes, so no step is timed by itself.

| | 33add5af | ccd98726 | target |
| --- | --- | --- | --- |
| A lone revoke, p50 / p99 ms | 6.9 / 10.1, 5.6 / 10.8, 6.6 / 9.5 | 6.3 / 9.2, 5.1 / 8.1, 5.7 / 8.5 | 3.5 |
| Its acceptance, p50 | 2.9 to 3.5 | 2.7 to 3.2 | |
| The log's cores | 2.4 to 2.8 | 1.8 to 2.2 | |
| 200 agents, p50 / p99 ms | 12.7 / 20.2, 11.3 / 20.0, 12.7 / 22.3 | 12.8 / 20.0, 13.7 / 21.7, 15.5 / 23.8 | half of 13 / 24 |
| Their acceptance, p50 | 4.6 to 5.2 | 6.7 to 8.3 | |
| The log's cores; the agents' | 7.5 to 7.7; 2.8 | 3.9 to 4.2; 1.8 | 3.5 |
| Packets, thousands a second | 116 to 137 | 68 to 78 | |

**The log's CPU with 200 agents nearly halved, and both targets for time are missed.** A lone revoke is about 0.7 ms quicker, and one in a storm about 1.8 ms slower.

- Eleven fewer wake-ups in a row bought about 60 µs each. So the hand-offs were about a tenth of a lone revoke's time, where I had taken them for half. An acceptance, with one commit and seven wake-ups, still takes 3 ms.
  The syncs, the client and cold code are what is left, and I have no trace that divides it among them.
- In the storm the loss is in the acceptance, and so in the wait for the beat. A beat now lasts for a commit and a gathering, where it was a gathering alone, and the commit no longer overlaps the last round.
  Packets fell about as much as the CPU did, so most of that gain probably comes from fewer beats, and not from fewer wake-ups.

## Between machines
Five nodes, ten machines of feeders and 40 of hosts ran the peak, once for each row. The second column also has the parents' summaries and the new rounds, so it isolates nothing.

| | before | with the loop |
| --- | --- | --- |
| 2,000 hosts: receipts, p50 / p99 ms | 257 / 845 | 166 / 443 |
| 2,000 hosts: acceptance, p50 ms | 16 to 27 | 33 |
| 10,000 hosts: receipts, s | 3.8 / 5.2 | 9.2 / 11.1 |
| 10,000 hosts: acceptance, p50 | 45 ms | 5.1 s |

That run found three mistakes of mine. Their fixes have not been timed at that size.

- **A saturated loop starved its tasks.** A turn read 128 sockets, and then ran commits and calls for 2 ms. A feeder's read holds thousands of reports. Sockets and tasks now alternate in slices of equal length.
  The same rule keeps a run of heavy entries from starving renewals, which could have been read only 128 at a time.
- **Feeders' links do not belong on the loop.** Before, the network threads took 2.6 cores of five nodes at 10,000 hosts, beside the cores' 3.2. They are back on those threads.
- **A longer beat for wide fleets** (28 ms at 2,000 hosts, and 50 at most) was meant to cut rounds and packets. It stood in series with the feed's rounds, which do that without delaying any acceptance. It was reverted.

## Lending a loop, and not merging them
The prototype has the links between nodes on the core's loop. That would give the same four wake-ups for a commit, and I did not build it. The library answers an append on the thread that
read it, under locks that it also holds while it syncs a vote or reads old entries for a lagging follower. So the core would have waited for disks, and a heavy request of 150 ms would have
delayed every acknowledgement and keep-alive.

`LendingLoop` keeps the threads apart, and lets a caller *be* a loop while that loop's thread sits in `epoll_wait`. It only ever tries the lock, so nothing waits for a borrower but the
loop's own thread. Netty allows this with two overrides, because version 4.2 asks "is this the loop" for channels and "is this your thread" for its set of sockets. The links between
nodes moved from Java's selector to epoll for it. A change of interest reaches a sleeping `epoll_wait` at once, and an interrupt of the borrower does not close the socket.

Who may borrow what follows from who waits for the borrower.

| borrower | loop | why |
| --- | --- | --- |
| Any thread | a link's | It only writes one frame of at most 16 KiB, and never on a slow path, where frames are compressed. |
| The library's applying thread | the core's | It has nothing else to do. With a backlog or a large entry it hands over as before, and prepares the next. |
| Not the API's loops | | A core that is stuck in a read would take the health check with it. A burst's lines would also each get a turn. |
| Not a link's thread | | It may also carry another node's heartbeats. So a summary still costs the leader two wake-ups. |

`Appender` calls the library's private `executeApplyingTasks`, which is all that its queue's thread does. It falls back on the queue if the node's lock is taken, if the queue is not
empty, or if over 64 KiB of proposals are open. The last rule also rules out a deadlock that I found on paper. A link's thread can wait, holding a replicator's lock, for room in the
library's queue of commits. Only the core empties that queue, and it would want the same lock. With at most 256 proposals open, the 16,384 places cannot fill.

Handshakes stay on threads of their own, and a host's link moves to the core's loop afterwards. A loop takes 128 sockets at once, and one read from each.

Both rules about time still hold. `Core.applyNew` reads the clock after the commit, on whichever thread has the turn. Stamping and ordering happen in one turn, which one thread holds.

## The beat
| | before | now |
| --- | --- | --- |
| Light requests leave | after the median time of a gathering, less the distance | when the last ones' seal is proposed |
| Appends in a beat | two, for the requests and for the seal | one |
| The time limit | 50 µs a host, up to 10 ms | the same |
| A rush | 400 items in a window of 100 ms | 8 requests in one beat |

The seal, the renewals and the requests stay separate entries, and share one append and one sync. One entry for all would have saved a few bytes and one write of the head row. It would have needed a
new format, and a request does not see the rows that its own entry has written.

## Not blocking
The applying thread now waits for room in the rows' and the history's queues before it hands entries over. Each queue holds as much again as what counts as full. The core can therefore still wait in
three cases:

- Up to 128 entries add more than a whole queue. An upgrade or a recovery that rewrites the ledger does, and needs that wait to bound its memory.
- It reads a row that no other thread has read ahead.
- The library holds its log's lock while it reads an old entry's term from a stalled disk, just as the core appends. This one is new, and `StallWatch` sees it like the others.

Pausing on the loop itself, and going on later, would be exact. But `leading`, snapshots and confirmed reads rely on running after every earlier entry, and would each have overtaken the pause.

## Not done
- **A heavy request is not sliced.** It still takes the core for up to 150 ms. An entry's rows are written as one, so slicing needs smaller limits or a ledger that can stop half-way.
- **Call streams stay on the API's loops,** for the reason above. A request is still built several times, and a burst is not carried as flat arrays.
- **An entry is still encoded for each follower.** The library builds a message for each, with its own addresses.
- **The history's writer still wakes for each event on every node.** It took 6% of the CPU. Writing every 20 ms while nobody waits would save most of that, but the API stamps connections with the
  history's position, and a stale stamp makes a caller repeat a grant.

## What to try next
The first two were done: see [a shorter beat](#a-shorter-beat) and [a round by stages](a-round-by-stages.md).

1. Shorten the beat's limit, now that the feed's rounds pace the hosts. Commits then overlap the gathering again, for more CPU.
2. Divide a lone acceptance's 3 ms with the trace's phases and a timer on the sync, before removing any further hand-off.
3. Run 10,000 hosts again. A node still reads each host's report from its feeder on the core.
4. Test a whole node whose history's writer is stopped. Only the rows' queue has a test of the pause.

## What went wrong
- **A floor of 2 ms for every beat,** as in the prototype, made a serial caller wait whenever any host was silent, even in a fleet of one. The limit now shrinks with the fleet.
- **Routine renewals every 40 ms at any size** would take a third of a small quiet log's appends away, and one constant. It also delays a host's second lease, which two tests pin, so the price for each host stays.
- **A borrower was not one of the product's own threads,** so a guard in the same JVM as an embedded log would have judged its writes as the application's. Reading `OwnThreads` showed that.
- **The library's timer for reads** ticked 100 times a second on every node that had ever confirmed one. The counts showed it, and reads now have a timeout of their own.
- **The first counts were worthless.** Five nodes and a fleet filled the four cores at hand at 100 revokes a second, and a saturated thread does not sleep.

## A shorter beat
The beat's limit was cut from 50 to 15 µs a host, so that commits overlap the gathering. [The patch](short-beat.patch) ran in turns with 200 agents on a quiet machine.

| | p50 / p99 in three runs | the log's cores | agents' cores | packets a second |
| --- | --- | --- | --- | --- |
| 50 µs | 15.8 / 25.5; 17.5 / 28.6; 25.7 / 110, with 3.6 cores stolen | 4.3 to 5.3 | 1.8 to 2.0 | 54,000 to 66,000 |
| 15 µs | 12.6 / 23.5; 14.6 / 26.4; 13.6 / 25.7 | 7.2 to 7.8 | 3.3 to 3.6 | 141,000 to 146,000 |

It buys 3 ms for 70% more CPU and twice the packets, which is where the earlier code stood. So the loop's saving of CPU came from fewer rounds, and not from
cheaper ones. It lost, since packets are what lengthens the tail between machines, and neither setting comes near half of etcd's time. A round costs about 6 ms here
against the prototype's 1.5, and only making it cheaper can gain both.
