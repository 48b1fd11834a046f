# Winning back the peak rate

## The problem
After [the rows were packed and compressed](small-rows.md), revokes ran about a tenth slower than in 0.4.0, and single ones fell below 100,000 a second.

## Where the time went
async-profiler sampled three nodes and the client, at 19,000 single revokes a second among 2 million grants, on four busy cores.

| | share of all CPU |
| --- | --- |
| Reading patients' rows, of which about half fetched and checked their blocks | 12% |
| Idempotency keys: reading them, and writing all rows | 10% |
| Compactions and flushes, of which Zstandard had 4 | 10% |
| The collector | 9% |
| The core's thread | 12% |
| Links between the nodes | 10% |
| The history's writer; the API; the log's disk | 5; 5; 4% |
| Taking snapshots, apart from their flushes | 0.4% |

So the snapshots were cheap by themselves, but each adds a file, and every fourth file caused a compaction. A ledger of that size is
not compressed yet. At 10 million grants most reads also decompress a block, which doubles their cost.

## What was done
- **The ledger has a cache of blocks,** of a quarter of the heap's limit and at most 2 GiB. A ledger of up to about 60 million grants is then
  read with no system call and no decompression, and a larger one keeps its popular patients. LZ4 would have cost 6 bytes a grant at every size.
  A table of all rows in memory does not fit a billion grants.
- The history kept its last 4,096 chunks, which at the peak was 260,000 revokes for the collector to copy. It now keeps 48,000 revokes.
- The history compacts after eight files, and not four.
- A follower builds no answers for a group of revokes.
- Appends take [one sync](one-sync.md), which counts because callers have only so many revokes open.

Release 0.4.0 and 04b815a2 ran in turn on 32 cores. The changes were not timed one by one.

| thousands a second | 0.4.0 | 04b815a2 |
| --- | --- | --- |
| Grants loaded | 310 | 325 |
| Revokes in batches, among 10 million grants | 240 | 263 |
| Single revokes | 90, 96 | 106, 102 |

A profile of the national peak's mix then showed that each grant with an end date was a request of its own, since a line had no place for its
key. Those took nearly half of the API's time, for a quarter of its calls. They are now lines, once a node's header shows that it takes them.

Beyond the cache's size, a read still costs twice what it did in 0.4.0.
