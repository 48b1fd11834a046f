# The link between log nodes, commit latency and failover

All figures come from `LogBench` on a shared 32-core machine with one virtual disk, at load averages
from 27 to 280. They compare versions roughly and are poor absolute figures.

## Four connections

A heartbeat must not wait behind a 4 MiB entry, nor an entry behind a snapshot. So each pair of nodes
has four connections each way, with a thread each. One multiplexed connection was not built: TCP would
put the bytes back in one queue.

Both ends send a keepalive every 100 ms and hang up after a second without a byte. Timing out calls
instead would close a slow link in the middle of every large entry.

## The commit path

Entries go into the library on the thread that read them, and their answers are handled on the thread
that read those. The library tells followers of a commit only with the next entry or heartbeat, up to
40 ms later, and agents take their feed from followers. So the leader sends a notice of its own.

| entries a second | load average | leader p50 / p99 | follower p50 / p99 |
| --- | --- | --- | --- |
| 1,000 on 3 nodes | 58 | 1.6 / 6.9 ms | 1.9 / 7.6 ms |
| 1,000 on 5 nodes | 73 | 3.6 / 29 ms | 4.3 / 31 ms |
| 100 on 5 nodes | 70 | 2.5 / 11 ms | 3.0 / 13 ms |

At 100 a second a follower would otherwise be 10 ms behind; it is 0.5 ms. The notices doubled the
leader's sends, so none is sent now while later entries are on their way. At 1,000 entries a second on five nodes it used 1.3 to 1.5 cores, and the threads that
write to followers were the largest share. There was no election at a load average of 280.

## Failover

The longest gap between commits on five nodes, in ms:

| version | killed | paused |
| --- | --- | --- |
| Random timeouts, polled often, 8 trials | 473 to 661 | 425 to 513, and once 1,049 |
| A quick retry of split votes, 6 trials | 463 to 560 | 470 to 639 |
| Turns by rank, and an early start when the connection closes, 6 trials | 252 to 460 | 436 to 607 |
| The same, on a quieter machine, 6 trials | 229 to 310 | 426 to 557 |

We had expected split votes to be too rare to matter. The 1,049 looks like one, and on real machines a kill
stalled accepts for 1.38 s while the term rose by two. A short wait for votes cures that, but no fixed
wait works on disks slower than it, so it doubles with each failed term.

The first run of the last version then failed in its stalled-disk trials: five nodes did not all name a
leader within 30 s, while other work
took the load average to 374. Its logs were not kept, and **the cause is not known**. Starvation is the
likely one. It did not recur in 33 more failovers, nor in 35 rounds of random pauses and slow disks, each
of which recovered within 0.9 s.

The first rule for a stalled disk was to hand over after 400 ms. A test then lost its leader when the one
disk under all three nodes stalled. Now the successor must have synced further than the leader, must not
have stalled lately itself, and must stay so for 150 ms.

## Slow networks and starved machines

With 60 to 180 ms of delay and some loss, nothing was accepted for 14 s. Every limit was fixed: a heartbeat's answer was
ignored after 200 ms, and a leader stepped down after 400. Longer limits for all would have broken the 1 s failover. So
each node now adds twice the excess over 60 ms of a long round trip (the mean and four deviations, from the pulses) to the nearest
nodes that make a majority. One slow node, or a failing leader, changes nothing.

| five nodes, one run each | fixed | stretched |
| --- | --- | --- |
| that network, with 3% loss, for 30 s | 4 commits in turn, 30 new terms, a gap of 18.5 s | 97, none, 0.6 s |
| at nice 19 on four cores beside 8 busy loops | nothing accepted in 40 s, 20 new terms | each within 3.5 s, none |
| beside 16 | nothing, 14 new terms | **nothing, 11 new terms** |

So starvation does explain a log with no leader for 30 s, and there is still a depth of it at which none is found.

Two versions failed first. One kept the lost leader's last, quick round trip in the reckoning. The other set the vote's timer
whenever the estimate moved, which restarted it, so that no vote ever timed out.

A node that had restarted 10 s before once won an election by its name, and took 540 ms more to start serving. Nodes now
take their turns last for 30 s after a start.

## A torn write

RocksDB forgives a last record that is too short, but not one that ends in zeros, and every node writes the same entry at the
same moment. Its other recovery modes forgive damage anywhere, and skip the rest of a 32 KiB block, so comparing two of them
cannot tell the cases apart. We read the file ourselves: a bad record is torn only if no later write starts behind it. A last
write that was synced and then rotted looks the same, and the start gate treats it as any old disk.

## Bulk loads

With 32 calls in flight to a follower, three runs of 4 GiB in 4 MiB entries had 11, 1 and 0 elections.
The library fills that window in one loop, under a lock that heartbeats need, on the thread that would
send them. With 8 in flight, three runs had none. That explanation is from the source; we did not catch
it in a profile. The price is up to an eighth of a round trip on a long link.

## Installing 3 GiB

| version | time |
| --- | --- |
| The library's file server, 128 kB chunks (the earlier trial) | 71 s |
| Our own reader, 4 MiB chunks | 53 s and 43 s |
| 1 MiB chunks, eight asked for ahead | 22 s |

We had guessed that large chunks would be enough. Thread dumps showed copying and writing taking turns,
with every thread mostly idle.
