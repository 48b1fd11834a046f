# Tuning etcd and Valkey before comparing

## The problem
A comparison is worth only as much as the effort spent on the other side. The first trials had etcd at
758 ms p99 with 4,000 watchers, 19 ms with 16, and 72,000 batched puts a second. I swept further.

etcd 3.4.16 and Valkey 9.1.0, with clients, on 16 cores of a shared machine. One run each: 5 s of warm-up
and 8 s measured at 667 revokes a second, with leases on. These runs chose settings, and are too short
and noisy to quote. GOGC was 400 and GOMAXPROCS 8 unless stated.

| watchers | pack ms | ack ms | other | complete p50 / p99 ms |
| --- | --- | --- | --- | --- |
| 4,000 | 0 | 1000 | | overload: no receipt completed, 1,997 leases lost |
| 4,000 | 50 | 150 | | 1452 / 3135 |
| 4,000 | 100 | 250 | | 401 / 795 |
| 4,000 | 100 | 0 | | 1000 / 1747 |
| 4,000 | 150 | 0 | | 1151 / 1994 |
| 4,000 | 150 | 0 | GOGC 1600 | 947 / 4245 |
| 4,000 | 150 | 0 | GOMAXPROCS 4 | 1332 / 1724 |
| 4,000 | **200** | **0** | | **365 / 652** |
| 16 | 0 | 0 | | 7.5 / 14.2 |
| 16 | 0 | 2 | | 7.3 / 14.2 |
| 16 | **3** | **0** | | **6.1 / 13.5** |
| 16 | 5 | 0 | | 7.0 / 16.4 |
| 16 | 3 | 0 | GOMAXPROCS 4 | 8.5 / 18.4 |
| 16 | 3 | 0 | watching the leader | 6.4 / 18.4 |
| 16 | 0 | 0 | watching the leader, GOGC 1600 | 8.2 / 18.7 |

Every acknowledgement is a Raft write, and etcd fell behind above about 20,000 of them a second. Below
that, acknowledging at once beats a timer. I expected watching the leader to save a hop; it was no better.

| etcd puts in a transaction | in flight | puts a second |
| --- | --- | --- |
| 100 | 32 | 85,000 (77,000 with GOGC 1600) |
| 300, GOGC 1600 | 16 | 102,000 |
| **1,000** | 8 | **174,000** |

That is the surprise. With etcd's limit of 128 operations in a transaction raised, its peak is more than
twice the earlier figure, and above Fenceline's own target of 150,000. It has no receipts and the kindest
keys, but it is the figure to compare with.

Later, on a quiet 32-core EPYC with transactions of 5,000, three runs each: conda-forge's 3.4.16 made 187,000 to 194,000 puts a
second, and Debian's 3.4.23 made 213,000 to 239,000. The peak is now compared with the newer one.

| Valkey I/O threads | connections | keys in an MGET | 2 million jobs |
| --- | --- | --- | --- |
| 1 | 4 | 1,000 | 1.70 s |
| 4 | 8 | 1,000 | 1.41 s |
| 7 | 32 | 100 | 1.25 s |
| **7** | **64** | **16** | **0.74 s** |

I had guessed that large batches would win; small ones on many connections did. A single GET took 85 to
119 µs at the median whatever the setting.

## What went wrong
The first version printed a p99 of 0 for the overloaded run, since it took percentiles of the receipts
that had completed. It now gives none unless all did.

## Side by side corrects an earlier claim
With 16 hosts of one party each, unpaired runs had put Fenceline 1.7 times ahead of etcd 3.4.16 (p99 21 against 36 ms). Run alternately on the
same VMs with three nodes each, at f2e47c7 and against the faster 3.4.23 with `--pack-ms 3`, the lead is smaller:

| p50 / p99 ms | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| Fenceline | 13.4 / 24.6 | 11.9 / 20.6 | 11.4 / 19.2 |
| etcd | 14.4 / 23.7 | 15.3 / 29.6 | 16.5 / 25.5 |

Both commit twice, once for the revoke and once for what completes it. Twice etcd would need one of those off the path, and
[each way of doing that](receipt-latency.md#what-is-left) weakens the receipt.
