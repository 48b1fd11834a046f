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
A new leader also reads the list of ends from its start, in case it has yet to hear of a drop from its own last term (`-DNO_REWIND`).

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
