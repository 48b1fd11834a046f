# Does the replicated log feed on its own delay?

## The problem
Hedged feeds once did more work when the log was slow, which made it slower still. This page lists what in `server/raft` does more work when the system is slow, and what happened when each was pushed.

| what does more | what bounds it | pushed by |
| --- | --- | --- |
| A follower whose leader is late probes every member each 5 ms | One probe is out to a member at a time | a paused or delayed majority |
| A node with no leader repeats its pre-vote | Every 10 ms at first, then every 50 ms or more. A pre-vote writes nothing | the same |
| An election that fails is held again, with syncs | Its wait doubles, up to 3.8 s | slow disks; a delayed majority |
| A silent connection is closed and dialled again | One attempt for each lane at a time. A handshake's limit doubles, up to 4 s | pauses; a split |
| A follower that lags is sent what it lacks | Eight messages at a time, or a snapshot once it is 11 to 30 s behind | paused followers; a split |
| Heartbeats wait for a lock or a disk on worker threads | 128 threads, and then calls are refused | slow disks |
| A leader whose disk stalls hands over | Only to a node that has synced more and has not stalled for 2 s | slow disks |
| A slow path gets 16 more connections, compression, and two copies of each piece | Those numbers are fixed | delay and loss |
| A piece that is not answered in 5 s is sent again | Once, on its lane's own connection | delay and loss |
| A starting node asks the others again | One round at a time | not pushed here; see [cold-start](cold-start.md) |
| A node that is killed before its first snapshot replays more at its next start | 256 MiB of entries | see [cold-start](cold-start.md). This one does grow |

## The result
`medium-stalls` ran three times, with five log nodes on four-core virtual machines at 667 revokes a second. Each stall lasts 10 s. The times are from its end until the last receipt that took over 100 ms was complete.

| stall | seconds |
| --- | --- |
| Two followers are paused | 0, 0, 0 |
| The leader and two followers are paused | **2.7,** 1.5, **2.2** |
| Every node is paused | 1.3, 0.6, 0.6 |
| Every node's syncs take 1 s | 0.8, 0.3, 0.3 |
| The leader's disk stops | 0, 0, 0 |
| The leader and a follower are split off | 0, 0, 0.2 |
| The leader and two followers are 2 s from everything else | 1.5, 0.3, 0.6 |
| Links among the nodes take 150 to 450 ms and lose 10% | **2.1,** 1.7, 1.5 |

No stall outlived its cause by more than its backlog, and each run had four new terms in all. Three cases of 24 missed the aim of 2 s. In the slowest, a node that had never led was elected after 0.3 s, and met
6,700 waiting revokes with [cold code](fast-failover.md#to-the-complete-receipt). Its rate rose steadily until they were gone, so that is a queue and not a loop.

With syncs of 1 s on every node, receipts took 8 s and hosts lost their leases for as long as it lasted.
