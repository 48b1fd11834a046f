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

Gathering came with 2034cd2. The pacers and list deltas of [receipt-bursts.md](receipt-bursts.md) went with it: since slots are
[scanned](scanning-slots.md), a frozen component is no longer listed in every receipt, so the long lists are rare.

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

## Wrong guesses
- **That one entry for many revokes would be the whole gain.** It was two thirds. The reads were hidden behind the other costs.
- **That the client's JSON was the next limit.** A CPU profile gave it about 3 µs a revoke, with no hot spot.
- **That a group should take one place in admission.** Then 64 times as many revokes could queue before grants gave way to them. A test caught it.
