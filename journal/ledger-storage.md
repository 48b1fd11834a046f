# Where 100 million grants live

## The problem
Each log node maps (patient, app, scope) to a number and an epoch, for 100 million grants, and must
apply 150,000 revokes a second in order while snapshots are taken as often as every 15 s.

## The shape
- **One RocksDB row per patient**, holding all that patient's grants, so 100 million grants are 30 million
  keys. A row per grant would need a range scan for a patient and a second read for the patient's own epoch.
- **An epoch is a sum**: revokes of the grant, of its patient and of its app. One number then guards a late
  grant against all three kinds, an app's revoke is one write, and granting again changes no cell, so it
  needs no feed traffic and its ticket works at once.
- **No write-ahead log.** A node starts from the Raft snapshot and replays.
- **Snapshots do not stop the thread.** Each entry's rows are written as one, with its index, so a RocksDB
  checkpoint taken at any later moment is a valid snapshot and replay skips what it holds.
- **Writes are made behind the thread**, sorted by key. With 30 million grants that took loading from 384,000-439,000
  a second to 624,000-799,000, and revokes in batches of 5,000 from 116,000 to 149,000 (8 cores, one run each).

## Taking the cells out of the rows
Up to 1a87701 a grant's cell was kept twice: in its patient's row, and in plain pages on the heap, from which
agents get a whole table. So each revoke rewrote a row, and each snapshot wrote and synced all pages again, 100 MB at
full size. In a profile of batches, reading rows and the work that follows from rewriting them (memtable, flushes,
compaction) were each larger than everything else that the ledger did.

| option | verdict |
| --- | --- |
| All names in memory | On paper only: over 2 GB, and a scan of 30 million rows at each start |
| Freeze the pages at each snapshot | On paper only: no row is rewritten, but the 100 MB stay |
| A row for each 64 cells, written blind | On paper only: still one memtable insert and its compaction for each revoke |
| **One row of changes for each entry, and pages written in turn** (3733968) | Built |

Cells only rise, so reading back is a maximum over everything stored, in any order. That removed the need to delete:
the rows of changes reuse their keys every second sweep. A ledger of 100 million grants opened in 1.2 s after 5 million
revokes, and a minute's storm with its snapshots wrote 146 MB.

The upgrade ignores the old `cells` file, which was allowed to be newer than the rows. That was harmless while the rows
held the count, and would now count a revoke twice. It reads every patient's row once instead.

## Reading ahead
A revoke now needs only its grant's number and base, which never change. So a batch's rows are read on other threads while
earlier entries are applied, and there is nothing to invalidate (7965db6). What is not found then is read in its turn.

| RocksDB setting; 20 million grants, 8 busy cores, one run each | revokes a second | disk, MB | resident outside the heap, MB |
| --- | --- | --- | --- |
| LZ4 and a 256 MB block cache, as before | 293,000 | 227 | 562 |
| **no compression, no block cache** | 341,000 | 419 | 239 |
| the same, memory-mapped | 425,000 | 419 | 223 |
| mapped, with 1 KB blocks | 442,000 | 447 | 223 |

Mapping is the fastest, but a disk's read error would then crash the node where now it stops and names the cause.

## The whole path
`bench fenceline-peak --grants 15000000`: three nodes, four agents and 100 guards on one quiet 32-core EPYC, with the
same benchmark code for all. Old and new ran alternately, three times in each of two sittings.

| | revokes a second | loading, grants a second |
| --- | --- | --- |
| 1a87701, both sittings | 193,000 to 219,000 | 206,000 to 407,000 |
| cells apart, and a [heap goal](heap-growth.md) (5b5ab25) | 254,000 to 301,000 | 663,000 to 753,000 |
| reading ahead, hashing in parallel, [deflated appends](bulk-load.md) (5bce646) | 313,000 to 330,000 | 573,000 to 641,000 |
| etcd 3.4.23, both sittings | 213,000 to 239,000 | |

That is 1.4 times etcd, not twice. I expected reading ahead to double the rate, since it halved the apply thread's work in
a profile. It gave a fifth, and I did not find what limits the path now. The 73,000 to 85,000 published earlier for 1a87701
came from a busy Xeon and from keys without repeats, so they are no baseline for these.

## Stalls
`LedgerBenchmark` ran single requests over 100 million grants just after loading them, with snapshots. Of 60,000, the p99 took
0.5 ms and five took over 5 ms, the longest 22. A second run of about two minutes took stack traces. Two passed 5 ms, both
computing and in cold code: the first request (30 ms) and the first page written (12 ms). Writing a page is the longest regular
step, once in 482 revokes. Smaller stored pages would cut it; they were not built.

## Idempotency keys
They age by count, not by time: a wall clock that stepped a day ahead would forget them all. To be flat within a 30-minute
storm they would have to be forgotten sooner than messages may be delayed, so they have a plateau instead.

| `LedgerBenchmark`: keyed requests, millions | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| ledger on disk, MB | 394 | 781 | 1,169 | 1,562 | 1,169 | 1,562 |
| resident outside the heap, MB | 264 | 292 | 308 | 324 | 326 | 326 |

| 30 minutes, 1.2 million revokes, three nodes | minute 5 | 15 | 30 |
| --- | --- | --- | --- |
| a node's heap and other anonymous memory, MB | 1,205 to 1,220 | 1,222 to 1,245 | 1,232 to 1,251 |
| ledger, MB | 16 | 33 | 57 |

That run was just before 5b5ab25, with 8 components on a machine busy with builds. 1a87701 grew
by 89 MB from the fifth minute.
