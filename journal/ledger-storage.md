# Where 100 million grants live

## The problem
Each log node maps (patient, app, scope) to a number and an epoch, for 100 million grants, and must
apply 150,000 revokes a second on one thread while snapshots are taken as often as every 15 s.

## The shape
- **One RocksDB row per patient**, holding all that patient's grants. A grant's revoke and a patient's
  revoke are each one read and one write, and 100 million grants are 30 million keys. A row per grant would
  need a range scan for a patient and a second read for the patient's own epoch. 30 million grants took
  467 MB on disk.
- **An epoch is a sum**: revokes of the grant, of its patient and of its app. One number then guards a late
  grant against all three kinds, an app's revoke is one write, and granting again changes no cell, so it
  needs no feed traffic and its ticket works at once.
- **No write-ahead log.** A node starts from the Raft snapshot and replays.
- **Snapshots do not stop the thread.** Each entry's rows are written as one, with its index, so a RocksDB
  checkpoint taken at any later moment is a valid snapshot and replay skips what it holds. The cells are
  copied after that while they change; they only rise, so a copy that is too new is harmless.
- **The cells are also kept as plain pages** (256 KB each, on the heap, made on first use), because sending
  a whole table from the rows would mean reading 30 million of them.
- **Idempotency keys age by count** (20 to 40 million requests), not by time: a wall clock that stepped a
  day ahead would forget them all.

## Measured
The ledger alone, 30 million grants, 8 cores of a shared Xeon, one run each, entries parsed and applied.

| | writes on the core thread | writes behind it, sorted by key |
| --- | --- | --- |
| grants a second, batches of 10,000 | 384,000 to 439,000 | 624,000 to 799,000 |
| revokes a second, batches of 1,000 | 87,000 to 98,000 | 98,000 to 108,000 |
| revokes a second, batches of 5,000 | 116,000 | 149,000 |

A profile of the first column put half of the thread's samples in `RocksDB.write`, so the second was
expected to double both. It nearly did for grants. Revokes of random patients gained little; the likely
cause is reads that miss the block cache, which a profile made mostly of grants would hide.

On three 8-core machines the whole path carried 140,000 to 171,000 revokes a second, with the apply thread 70 to 80% busy.
Decoding and encoding rows in parallel came after that, and its effect was not measured by itself. A bulk load is held back
by admission instead: two batches of 10,000 fit in flight, and the leader's thread was 39% busy.
