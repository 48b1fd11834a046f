# What the integrations pay for the guard

## The problem
Guarded work ran at 1% of plain for a cache hit, 83 to 85% for a queue with a permit a job, and 56% for a row a commit. The aims were 20, 95 and 75%.
**All three are still missed.** No safety rule and no step of the slot protocol changed, so no model did.

## Measured
`examples/pipeline/run throughput`, three runs of each, each the median of nine pairs. The machine was shared, with a load average of 28 to 110.

| guarded ÷ plain, % | before | now | worst | aim |
| --- | --- | --- | --- | --- |
| Cache, `fetch` | 3, 4, 4 | 5, 7, 10 | 5 | 20 |
| the same, with copied tickets (below) | | 11, 13, 8 | | |
| Cache, `read` | 1, 1, 1 | 1, 1, 1 | 1 | 20 |
| Queue, 867 B of JSON, a permit a job | 85, 83, 83 | 86, 87, 85 | 85 | 95 |
| the same, without the `ftruncate` (below) | | 92, 87, 85 | | |
| A row a commit | | 47, 59, 44 | 44 | 75 |

The load moves these more than the changes did, apart from `fetch`. A plain hit took 25 to 35 ns, so 20% leaves about 150 ns, and a `check` of a
ticket that is already in the processor's cache takes 100.

## A cache hit
A hit that stays in the process needs a lease and current tickets, and nothing more. The slot and the timer exist so that a receipt can wait for
something that may still land, and a value that keeps its tickets lands only through a destination that checks again. That is `fetch`.
`read` hands the value to any code, which may write it to a file, so it stays a direct effect, with the floor of 0.77 µs for
[the timer's two system calls](guard-lanes.md#the-miss-a-lone-direct-effect). The old figure was of `read` alone.

`fetch` made two checks and a screening. It now makes one check, and screens only after that fails. I expected the clock to lead what was left. It has
3% of the samples. The first touch of the ticket has 36%, and the load of its cell 29%: two loads, of which the second depends on the first, and
both at scattered addresses, while the benchmark's plain side reads its keys in order.

| option | |
| --- | --- |
| Copy the tickets next to the entry (43fc8d59, a switch) | Quicker here, since the benchmark's tickets lie shuffled in the heap. A real loader has just parsed them, so they lie there already. Removed |
| Skip the cell while the table's position stands still | On paper: it would shine without revokes. At 200 a second only entries that are in the processor's cache anyway would gain |

## A queue
The consumer parsed all of a poll's tickets first, and met each again cold. It now parses one as its job runs. In the profile the load of the cell is the
guard's largest part, 40% of opening a permit, and reading the record's header is next. With the `ftruncate` of the first 4,096 effects after each wake-up
switched off, which would be [less safe](scanning-slots.md), the aim is still missed.

## A row a commit
Nothing was changed. [The SQL alone](postgres-commit.md#what-a-row-a-commit-costs), with no guard, reaches 75%. The profile of the library is flat: opening permits is 13% of its samples, taken over single rows and batches together.

## Mechanisms, each alone
`RoundsBench` with 128 guards and 667 feeds a second, switching every 3 s, three times each, at a load average of 35 to 66.

| mechanism | with | without | |
| --- | --- | --- | --- |
| The filter of a large slot's grants, with 500 tickets open | agent 21 to 24% of a core; p50 0.5 to 0.6 ms | 47 to 51%; 1.4 to 1.7 ms | Kept |
| Spreading an offer's wake-ups | p99 1.1, 1.0, 2.2 ms | 1.2, 3.0, 2.4 | Kept, on [the figure at 250 guards](receipt-latency.md); this is within the noise |
| Waking eight at a time | the same | 1.0, 3.2, 3.5 | Kept: better in two rounds of three, which is weak |
| The agent's warm-up of its catch-up code | | | Deleted unmeasured |

`roundSpacing` is a documented setting, and its gain was not measured.

## A standby that gave up
A standby exited when the host's files were removed or its table zeroed. The running agent lets go of its lock to repair those, the standby took the
free lock for a stop, lost the race, and treated that as fatal. It now waits again.

## A request over a Unix socket
On `full-wide`, the 4,000 components used 27 cores at 5bf4fec2, and 16 in release 0.4.0, which is 0.4 ms more for a job. The likely cause was
found by reading. Each job writes to a Unix socket, and a receipt now waits until such bytes are read. To see that, the guard woke its timer, which
woke a pool's thread. It now looks on the effect's own thread as the effect ends, and polls only if bytes are left or the effect goes on for 0.4 s.
Those two threads then took 0.3 ms a second in a component of a small drill.

The gain was not measured, and it may not be the whole gap. In that drill the compiler's thread took 10 ms a second, against 4.4 in release 0.4.0.
But both samples were from the warm-up, under different loads.
