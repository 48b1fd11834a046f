# Gathering single revokes

## The problem
A burst of 1,000 single revokes took 78 ms, where one took 7. Each had its own line, log entry, row write, event, wait and
JSON receipt. Thread times on one machine gave the cost of each: 100 µs on the leader's core thread, 79 on its API loop,
65 on the client's loop, 41 in the history and 33 in the rows. These run side by side, so a burst cost about the largest, times its size.

## The design
Nothing waits for company, so there is no timer and no threshold to tune.

- The client's thread takes whatever was asked for while it was busy, up to 64, as one `revokes` line.
- The leader joins one requester's lines and plain HTTP revokes that arrive in one turn of its thread into one entry.
- Each revoke keeps its key, outcome and receipt. A batch could not stand in, since it has one key, and a retry after a failover may be grouped differently.
- A group's receipts come as they complete, so an open effect holds back only its own.
- Receipts that share an entry and a seal differ in five fields, so the rest crosses once.

Gathering came with 2034cd2. The pacers and list deltas of [receipt-bursts.md](receipt-bursts.md) went with it.
That was a mistake, and [the pacers are back](#acceptances-behind-receipts-again).

## Step by step
Eight-core VMs about 1.5 ms apart, one run a row, in this order. Times are ms to the complete receipt. "A burst" is the
median over the run's bursts of each one's 98th percentile.

| `small-bursts`, 3 nodes | a burst | the run's p99 | between bursts, p50 / p99 |
| --- | --- | --- | --- |
| 0e5b84c | 68 | 78.2 | 6.9 / 59.8 |
| scanning and gathering | 24 | 44.0 | 6.8 / 13.7 |
| rows and keys read while the entry commits | 18 | 51.6 | 6.1 / 11.2 |

| bursts on the uneven mix, 5 nodes, 8 hosts; full groups and a warm-up with bursts | a burst | the run's p99 |
| --- | --- | --- |
| 5 Raft rounds open | 21 | 27.3 |
| 16 | 18, and 19 under a profiler | 22.9, 27.3 |

**Reading.** A trace of the leader showed 1,000 revokes parsed and proposed in 1.7 ms, and then applied for 17: 16 µs each, nearly all in two
RocksDB reads. Those now run on other threads during the commit's round trip, and applying takes 3 µs. A key that was read as unused is checked
against the last 16,384 keys at its turn, so the outcome does not depend on when it was read.

**Full groups.** The client's thread outran its caller, and a burst left as 60 groups of a dozen. Once a group has two, it now waits 10 µs for the next.

**Rounds.** The sixth entry of a burst waited a whole round trip for a round to end.

**The first burst** took 46 and 56 ms in the two runs above, and alone set their p99: it is 4% of the run. In its trace the client needed 20 ms to read the
replies and the leader 12 to write them, against 3 and 2 later. The code had been compiled for groups of one. The drill's warm-up now has bursts,
which changes the measurement and not the product: **a process's first burst is still two to three times slower than later ones.**

## Acceptances behind receipts, again
On real machines, a cut-off of 40 hosts ended about 3,000 receipts at once, each a group of one that named 32 expired hosts.
Acceptances on the same Java client stalled for 400 ms, where 0e5b84c stalled for 58.

A throwaway rig had the real API, history and client in one process, over a stand-in log. 3,000 waiting revokes completed together, each with
40 expired hosts, while another was sent every 1.5 ms. The machine was overloaded (a load of 40 to 100 on 32 cores), so only the ratios count.

| option | slowest acceptance in ms, five runs in one process, from cold to warm |
| --- | --- |
| No pacing, two processes | 865, 441, 578, 277, 258 and 1,093, 568, 401, 263, 213 |
| The old pacer at both ends, measured earlier | 285, 359, 271, 168, 185; beside 1,145, 392, 253, 166, 190 without it |
| The same, and the node never stops reading, measured earlier | 434, 86, 80, 152, 155 |
| **The pacers, and a stream builds receipts only while at most 64 kB is unsent,** at the same time as the first row | 56, 61, 35, 29, 22 and 137, 68, 35, 28, 22 |

The pacer alone gained nothing once warm. Without the list deltas, the node built receipts faster than they left: up to 3.7 MB was unsent.
Past 128 kB it stops reading the stream, and an acceptance would have queued behind those bytes anyway.
The deltas stay out, since holding receipts back needs no change to the format. The backlog itself takes longer: 417 and 543 ms when warm, against 325 and 334.

A loop's first slice is now 12 ms, and later ones 2, so that an ordinary burst meets no rest. The median of 100 bursts of 1,000 was 24 and 23 ms
without pacing, and 21 and 23 with it. Receipts that are already in a socket's buffer still go first.

## Wrong guesses
- **That long lists had become rare, so that the pacers could go.** Since slots are [scanned](scanning-slots.md), a frozen component is no longer listed
  in every receipt. But a cut-off still lists its expired hosts in each, and revokes that came one by one share no line.
- **That one entry for many revokes would be the whole gain.** It was two thirds. The reads were hidden behind the other costs.
- **That the client's JSON was the next limit.** A CPU profile gave it about 3 µs a revoke, with no hot spot.
- **That a group should take one place in admission.** Then 64 times as many revokes could queue before grants gave way to them. A test caught it.
