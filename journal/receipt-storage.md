# How receipts are stored

## The problem
A full receipt for 4,000 components is several hundred kilobytes, and the budget is 200 bytes a revoke.
The writer also has to take 150,000 revokes a second. All figures here come from `HistoryBenchmark`, on a
32-core Xeon VM that other builds were using too; the load average is given where it mattered.

## Store facts, derive receipts
Only the revoke, its seal and the registry's changes are stored. Sums on paper ruled out the plain forms:

| plain form | cost on paper | instead |
| --- | --- | --- |
| exceptions inside each seal | 40 fenced: about 100 bytes a seal; 4,000 expired tables: 4 KB or more | sets stored apart, as a whole set followed by differences |
| all interior Merkle hashes | 64 bytes a leaf, so 128 for a revoke with its own seal | tiles at every eighth height: 32.1 bytes a leaf |
| a random salt for each leaf | 16 incompressible bytes | HMAC of the position under a replicated secret |

With 4,000 expired tables that change in every seal, a revoke with its own seal costs 137 bytes, against 133
with nobody fenced. Half of that is the two leaf hashes. They could be recomputed, but a proof would then
rebuild up to 255 neighbours' leaves, seals and registries included, and the budget is met without that.

## The index: two versions built
The first version had an empty RocksDB record for each patient and each app of each chunk of revokes (cad3d1b).
I expected about 400,000 revokes a second, and got 154,000. A profile put over half of the writer's time in
RocksDB's `write`, which I put down to random inserts into the memtable. Three million revokes in each run:

| version | requests of 1,000 | of 10,000 | load average |
| --- | --- | --- | --- |
| a record for each term | 157,000 | 176,000 | up to 16 |
| with each batch sorted first | 163,000 | 196,000 | up to 16 |
| with an 8 MB memtable for 32 MB | 177,000 | 191,000 | up to 16 |
| sorted, 8 MB, and insert hints | 190,000 | 219,000 | up to 16 |
| **32,768 pairs gathered in memory, stored as 256 records** (cd72365) | 297,000 | 360,000 | 60 |

Tuning could not give the margin; fewer records could. It also saved 6 to 15 bytes a revoke. The price is
that a search reads one record for each 32,768 pairs of an era, where it made one seek: a search by grant over a
million revokes went from 0.7 to 2 ms. Writes are on the main path and searches are not.

## Batches
With the ledger faster, three things showed in a profile of batches. They were changed together, so
[the gain](ledger-storage.md#the-whole-path) is not known for each.
- The newest 131,000 revokes were kept as objects, and young collections took 15% of all CPU time. With only small requests kept, they took 3%.
- Salts, leaf hashes and packing depend on one chunk alone, so a batch's chunks are now encoded in parallel.
- Summing up a batch unpacked each chunk once for each of its 64 receipts. The last chunks read are now kept.

## Snapshots without a pause
The store has no write-ahead log, and its checkpoint runs on another thread, so it may contain later writes.
Saving the writer's state in every batch would make any checkpoint whole, at several kilobytes a write. Instead
the writer stores its state once, when a save is asked for. Later records in the checkpoint are harmless:
readers never look past the head, and the replay writes the same bytes again. That holds only while records
depend on the events alone, which the archive tests check by comparing a restored replica's eras with another's.

## A wrong guess: one block cache for the process
Three damage tests failed because the damage was *not noticed*. RocksDB keys cached blocks by an id inside the
file, so a damaged copy was served from the blocks of the sound one. The answers were right, but the archive's
read-back would have passed a bad file and then dropped the good records. Segments now have no cache, and each
store has its own.

## Memory
The first long run grew by about 10 MB for each 10 million revokes. With a 4 MB cache it was under 3 MB, and
with 24 open files still 9 MB: so most of it was the cache filling with index blocks, and I take the rest to be
open tables. Both had limits, but distant ones. They are now 32 MB and 64 files.
Growth then levelled off after 70 million revokes; the run was stopped at 110 million.

## How much the busy machine matters
The same writer did 174,000 to 432,000 revokes a second within one run, as other work came and went. Verifying a
receipt had a p99 of 42 ms on nine pinned cores, and of 132 ms unpinned at a load average above 200.
