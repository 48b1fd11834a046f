# A billion grants

## The problem
[Rows had shrunk to 51 bytes](small-rows.md), but nothing above 12 million grants had been run. Loading through the API ran at 120,000 grants a second on four cores, so a billion would take over two hours.
Its profile was flat: compaction 21%, the core's thread 20%, reading requests 17%, writing rows 16% and the collector 12%. The core's 4.9 µs a grant caps any machine at 200,000 a second.
Only the parser of times, 5% of the whole, was mended. **Bulk loading is still slow.**

## Getting the state
| Option | Verdict |
| --- | --- |
| Load it | Too slow to repeat, and it gives a state with no revokes, which flatters a start and a new host |
| Short ids and no ends, as an earlier trial did | 23 bytes a grant, which is not the size in question |
| Start from a made-up backup | A restore ends every grant, and a recovery holds them |
| **Write RocksDB's tables in order, with the ledger's encoders, into a stopped node's snapshot** | Built, as `bench size --generated`. It takes about 2 µs a grant on any number of cores |

The state is therefore generated, and everything after that goes through real clients, agents and guards. It takes 51.0 bytes a grant, where loaded states took 49.5 and 50.8.
Patients are spread over three levels, as in a ledger that has grown. Ends are all in the lowest, and no compaction is owed at the start, which flatters a short run.

## What grew with the size
The first reading of the code found five things, and the first runs found two more.

| What | Was | Is |
| --- | --- | --- |
| Cells in memory | 4 bytes each, and a heap goal of 8 | A code of 1, 2, 4 or 8 bits, chosen for each page |
| Cells on disk | A list of numbers that a start parses | The same bytes as in memory |
| Changes that a start reads | Up to two sweeps of 8,192 for each page, or 250 million | One sweep of 4 million. A revoke then costs up to 60 bytes of page, where it cost 8 |
| RocksDB's indexes and filters | All read at the start, about 2 GB by arithmetic | Read at each table's first use. Those of far ends never are |
| A backlog's rows | Read by one thread | Read by all, 128 entries ahead |
| The check of a snapshot after the start | A fifth of the first eight seconds' processor time. A second kill meanwhile made the next start read everything | It rests for three quarters of the time. Only damage, or four such kills in a row, cost the quick start |
| A large lookup | After 100 ms the core's thread read its rows itself, and in any case parsed them | Other threads read and parse them, in a pool that revokes do not use |

The last of these was the only stall that the recorder caught at this size. Its stacks showed the cause at once.
Loading pages only when they are needed would make a start constant, but each page would first need its changes, which are stored by time. Smaller rows of cells, written blind, were [turned down before](ledger-storage.md).

These are single runs of e7a649c2 and a1df900f in turn, with 600 million grants on one node and a fifth of the peak. The node, its agents and the load shared four cores of an overloaded machine.
The changes were not measured apart.

| | before | after |
| --- | --- | --- |
| The node's own memory after its start | 5.7 GB | 1.1 GB |
| From a cold start to an acceptance | 12.4 s | 5.9 s |
| From a new agent's start until its guard works | 15.3 s | 6.0 s |
| Receipts, p50 / p99 | 4.7 / 28 ms | 3.6 / 21 ms |

Three other starts of the new code took 9.6, 6.5 and 5.4 s, the first two before the last two rows of the table. The last spent 1.9 s before it loaded its snapshot, 0.8 s on that, 2.1 s on the replay and 0.6 s on its first answer.
So what is left is code that runs for the first time, and hardly depends on the size. In the replay the core's thread takes about 45 µs for each operation.

## One image of the table
[Sharing pages between transfers](packed-table.md#one-image-for-many-hosts) still packed every page on the core's thread, in at least 20 s for a billion grants. With pages of 16 KB, the core can simply copy 64 and let another thread pack them.
The frames are kept until the feed has moved on by a quarter of its ring, or no host has asked for a minute. With a tenth of the grants revoked, an image is about 60 MB by arithmetic, which a feeder's 64 MiB just hold.
A larger one still goes round like a carousel.

## Midnight
Three million ends were announced in 0.8 s at 600 million grants, with no lost work. But their receipts followed in entries of 5,000, back to back, and every other receipt queued behind those.
The leader now marks an entry as gentle while other revokes are coming, and it then takes 400. The mass took 80 s, and other receipts took 7 / 107 ms meanwhile, against 6 / 31 ms in a calm run. That p99 is a miss on these cores.

A slower mass would have kept new hosts waiting for their tables, so a table now includes the announced cells. `ends.pml` fails if a node that has lost those cells with a restart sends one.
The simulator's masses are too small to be announced, so it has no planted bug for this. A grant of the mass still cannot be given anew until its own receipt is made, which now takes longer.

With the node on one core, the announcement took 3.1 and 2.4 s, and a guard lost 1.5 and 0.3 s. I expected the announcing to be slow. It took only 0.45 s of the core, with the feed's encoding.
The compiler took more than twice that, and the first receipts began while hosts had yet to renew. Those now stay gentle for twice as long as renewals were void. One run, with an earlier form of that rule, then took 2.0 s and lost no work.
Another, with its final form and on a machine that was a third slower, took 5.7 s and lost 3.2 s. So the gain is not proved, and **three million on one core can still pause work.** Marking the cells on the hosts beforehand remains the only design of constant cost, and was not built.

## Heavy requests
Large rows are now read and indexed ahead too. Five kinds of request through half a million grants took the core's thread 7 to 77 ms when warm, and 25 to 150 ms the first time, where the journal had [half a second](leases-and-ends.md#heavy-requests).
One entry still raises all of its cells, so the expected failure stays. The core's thread still reads the disk itself for ends that are in doubt after a jump of the clocks, for the oldest open hold, and for a mass that outgrows an eighth of the heap.

## A follower's return
A follower that was away for 40 s took 25 and 47 s to catch up, with three cold nodes on four saturated cores. With an empty disk it took 16 s. So a small state does return sooner by a snapshot.
Choosing by the measured rate of the link would be easy, and was not built: it would also send a snapshot after ten minutes of the peak, where the target is to send none.

## A patient's search
An index from patients to eras would need at least four bytes on each node for every revoke ever made, and would have to be merged as eras close. A filter in each era's remnant takes 1.5 bytes for each patient, and can be made again from the era.
A search still steps through the eras, but it reads a few local records for each, and opens about one file in a hundred in vain. It has not been timed over thousands of eras.

## The flight recording
A node keeps one in memory. I first began it 30 s after every start, and took that to cost only processor time. It also stops the JVM for 72 to 90 ms, which showed in another benchmark. So it now begins after a first stall, of which there are only the stacks. It has only events that cannot hold a name or a secret. The JDK makes an empty temporary directory for it, which a killed node leaves behind. I found no supported way to learn its name before the first dump.

## What only more machines can answer
Whether a ledger five times the memory is still served in time by a real SSD, since this machine's virtual disk may be cached by its host. And how long a node takes to copy 51 GB, or to replay ten minutes of the peak, over a real link.
