# Acceptances behind receipts and seals

## The problem
With 4,000 agents on real machines, every cut-off of the whole fleet stalled acceptances for 0.7 to 1.0 s, some 4.6 s in.
After a leader was killed, they stayed at 100 to 500 ms for 7 s. The figures below are from three log nodes and `fleet-revoker` at 667 revokes
a second, on 8 cores of a busy EPYC. Agents have one guard each, and SIGSTOP stands for the cut.

## The cut-off
The 2,900 revokes that wait out the leases complete together. In a profile of the stall, the busiest thread was the client's event
loop (585 samples), decoding receipts, and the next was the leader's (223), building and encoding them. Both also carry acceptances.
The leader's core thread had 99 samples and its history writer 30.

| option | outcome |
| --- | --- |
| A second stream for receipts | On paper: it would share both loops |
| Worker threads at both ends | On paper: two more hand-overs for every receipt, and callers' callbacks on two threads |
| A fixed rate of receipts | On paper: too slow for one machine, and too fast for another |
| **Work on receipts for 2 ms, then rest for 1,** at both ends | Built. Acceptances pass in the rests. A loop that is not busy never rests |
| **Send the expired hosts only when they change** | Built. They are most of such a receipt. The receipt that the caller gets is the same |

The history also kept only 2,048 revokes in memory, so the leader's loop read the oldest from the store. It keeps 4,096.

| slowest accept in ms, old and new in turn | old | new |
| --- | --- | --- |
| 100 agents, on the same cores | 276, 368 | 92, 119 |
| 1,000 agents, on 8 other cores; new has the seal spacing too | 441 | 80 |

Receipts that are already in a socket's buffer still go first, so a slow network can delay an acceptance by their bytes.
A wait that has moved to a request of its own, as after an election, is not paced.

## The new leader
In the run on real machines, the new leader kept sending as much as a follower until about the second in which acceptances recovered.
So it was probably still feeding agents, which [now leave it](election-bursts.md). Its machine also lost one or two cores to other guests.

With 1,000 tables here, 46% of the new leader's core thread went on seals. It looked for them at every step, and a look reads every table.
Looks are now a millisecond apart for each 500 tables, and skip the leases of a table that holds nothing back. With 4,000 tables a receipt
may so complete up to 8 ms later, and a fleet under 500 is not spaced. A core that was fed 4,000 tables' reports for 8 simulated seconds
proposed 811 seal entries, where it had proposed 4,329.

That did not shorten a failover here: the slowest accept was 433 ms before and 440 ms after, one run each with 1,000 agents.
The election takes nearly all of that, and neither run had the slow tail.

## Wrong guesses
- **HTTP/2's window.** The leader sent a flat 10 MB/s during the stall, but the client's window is 8 MB.
- **Large seals, and storing them.** The stall is there with 100 tables, and the history writer was a small part of the profile.
- **Receipts of 32 hosts are small enough.** That [earlier change](mass-return.md) shortened the stall, but left the same queue.
