# Leases behind end dates

## The problem
A renewal was withheld until every end over 0.5 s old had been *applied*, and one entry of ends was in flight at a time
(end-dates.md). If a commit takes 0.6 s and an end comes every 0.1 s, some end is always that old, so no lease was renewed
for as long as that lasted. And 300,000 ends at one moment stopped all work for 9 s.

## The rule
| option | |
| --- | --- |
| Renew as soon as the ends are proposed | Unsafe. The Raft library turns single proposals down when it is busy or handing over, and takes the next. `ends.pml -DNO_COUNT` finds the lease that follows a dropped end. |
| Have the log drop everything after a dropped proposal | The library reports a drop later, from another thread, when the next entry may be in the log already. |
| Repeat the uncommitted ends in each renewal | Fine for a trickle, and 13 MB in each for a mass. |
| Each node looks for overdue ends as it applies a renewal | A range scan on every node for each renewal, of a store that may still show deleted rows. |
| **A renewal names how many entries of ends it follows** | Built. The ledger counts those entries, and a renewal that finds too few is void on every node alike. |

Only the last was built. The count starts with entries of version 3, since a node that starts from a snapshot of 0.2.0 cannot count earlier ones.
That rule was later replaced; see "Telling hosts first". A new leader also reads the list of ends from its start, in case it has yet to hear of a drop from its own last term (`-DNO_REWIND`).

The simulator's log had never dropped a proposal within a term, or been slow without losing its majority, so it could not have
shown either fault. It does both now.

## The mass
Entries of ends are now pipelined, up to 100,000 items. Each end read its patient's row twice, on the core's thread; now it is read once, on other threads, while the entry commits.
A read that an extension may have overtaken is thrown away.

300,000 ends on three nodes with 1 GB heaps, all on one 32-core machine. Each row is one run, and the two builds ran at the same time.
The pipeline held 150,000 in these runs; I cut it afterwards because threads stalled for memory.

| | load average | took | bystander refused | the leader's core thread | its pool threads |
| --- | --- | --- | --- | --- | --- |
| 0.2.0, first mass | 141 | 12.1 s | 8.9 s | 1.4 s | 3.6 s |
| now, first mass | 138 | 7.5 s | 5.0 s | 1.0 s | 2.2 s |
| 0.2.0, second | 108 | 5.7 s | 2.4 s | 1.3 s | 3.4 s |
| now, second | 118 | 1.9 s | never | 0.8 s | 2.5 s |

With 100,000 in the pipeline and 500 MB heaps, at a load average of 140 to 190, three masses in a row took 8.4, 2.8 and 2.4 s. Only the first cost a lease, for 4.5 s.
A new node's first mass was the slow one in every run of this build, probably because that code has not been compiled yet. No run was made on an idle machine.

I guessed that the history's queue was blocking the core. A profile showed no such wait. What is left is mostly the history's own work,
a keyed hash and a leaf hash for each revoke, which competes for cores and memory.

At da40ac37 each end took about 15 µs of CPU on every log node, most of it spread over all cores.
The cost is still linear, so some mass will always be too large. To make it constant, hosts would have to be sent the cells
ahead of time, and raise them on one word from the log. That changes the feed, the table and receipts, and was not tried.

## Telling hosts first
The mass was measured again, as the time until a host had the last revoke. Three new nodes with 500 MB heaps shared ten
cores, on a machine with a load average of 35 to 100. A bystander is refused about 2.7 s after the end, since its effect
needs part of the lease.

| 300,000 ends | took, in each run | bystander refused |
| --- | --- | --- |
| The entry lists its ends, and each node reads the patients' rows (122e6104) | 3.37, 2.93 s | 0.72, 0.18 s |
| The entry names a time, and each stored end carries its grant's row (44b842e4) | 2.26, 2.51, 2.22, 2.85 s | never, but 0.43 s in the last |
| That, with the next batch read on another thread meanwhile | 2.75, 2.67 s | 0.15 s, never |
| **The second, and the feed raises the cells first** (2d3f5c67) | 2.81, 4.09, 3.95, 4.38 s | never |

I expected the second design to be enough. It cut the pool threads' work from 3.1 to 1.2 s, but left the core's thread
with 4.4 µs for each end in code that was not yet compiled. That thread then waited for a core as long as it ran, behind
the history's hashing, the compiler and the collector. The third moved work to threads that were as starved. It showed
no gain, and was not committed.

So the fourth takes the receipts out of the leases' way. An entry revokes 5,000 ends and *announces* 60,000 more: their
cells go into the feed with that entry's first revoke, at the values that their own revokes will give them. The feed
could always carry many cells for one revoke, so hosts need no change.

The receipts now take longer, and the last three of those runs met a machine that was half as fast. In those three, the
host refused the last grant as revoked 1.4 to 1.6 s after its end. A million ends took 7.3, 14.0 and 10.2 s, and the
bystander was refused never, for 3.8 s and for 1.5 s. Announcing is still linear, and shares the cores with the receipts
of its own entries. The builds were not run in turn for these.

The price is three rules for the time in which hosts are ahead of the ledger, and `ends.pml` fails without any of them.
A grant request that meets an announced end is turned down for a moment. The revoke of a whole app first makes the
announced revokes, since it ends grants without raising their cells; that one coincidence can still cost leases. And no
whole table is sent.

| also considered, and not built | |
| --- | --- |
| Raise the ledger's cells first too, and write the receipts later | Another revoke of the grant could then have an earlier receipt and a later epoch |
| Keep each batch's history event unparsed in a longer queue | No new rules, but memory for each end, and the hashing still competes |
| Mark the cells on hosts ahead of time | The only constant cost, but a new table format, which agents of 0.2.0 cannot read |

The count of entries is gone too. A renewal names the time before which ends were overdue, and the ledger itself says
whether one is left. The leader keeps no record of what is in flight, since an entry that finds nothing to do is harmless.
This needs the same answer on every node, so the store's range now hides rows whose deletion has not been written.

A test with a restarted node found a fault in my first version. Its clock was behind the announcement, so the announced
ends were not due, and whole tables would have waited for that clock. Announced ends are now due at any time.

The simulator's masses are too small to be announced. `EndDatesTest`, the model and `small-ends` cover that.

## Heavy requests
`HeavyRequestsIT` lost its lease by 0.7 s at a load average of 120. The core's thread was busy for 16 s with about a hundred requests, mostly parsing and writing
rows of 10,000 grants. Admission weighed such a request as one and a half batches, and let four or five in. A renewal waits behind them twice: to be heard, since small entries
are applied as one task, and then in the log. So these rows now have a budget of their own.

| in flight | load average | least time left on the lease, in each run |
| --- | --- | --- |
| Four or five, as before | 120; 80 | -738 ms; passed |
| Two | 145; 124 | -1,431 ms; 99 ms |
| **One, and no measuring of a row's bytes unless something is granted** | 140; 190 | -936 ms; 1,371 ms |

That measuring was a fifth of the core's time. In a traced run of the last design the slowest renewal took 1.9 s, when the core's thread had under half of a CPU.
So the test can still fail on a machine that is five times oversubscribed; I did not trace the run in which it did. One request of half a CPU-second is the floor, unless `Limits.REQUEST_LOAD` is lowered or large rows are split.
