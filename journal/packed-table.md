# The packed table

## The problem
A billion grants took 4 GB on each of 2,000 hosts, and a standby checked all of it before it served. The target was 1.25
bytes a grant. [An earlier trial](epoch-table.md) of one byte let one damaged cell in 250 allow stale work.

## The word
| Design | Verdict |
| --- | --- |
| Eight codes of four bits with fixed meanings, as [first sketched](holds.md) | On paper. Reused numbers raise counts without end, and a second recovery gives every cell new turns. Either would make most cells wide. |
| Rare values in a sparse array of wide cells | On paper. One rare cell in a thousand touches most pages, and so costs the whole 4 bytes. |
| One checksum for each cache line | On paper. A reader could not load it atomically. |
| **Seven codes of five bits, learnt by the agent, and a word that spills to a record** | Built. It takes 1.14 bytes, and each spilled word 28 more, so the target holds while 99.6% of cells have one of 32 values. The worst case is 5.14. |

By arithmetic, a random word allows a given stale ticket once in 2^34 times, where a wide cell does once in 2^32. A code
keeps its value for the table's life, so a host that runs through many lives of each number slowly spills. A new table
learns afresh. Giving codes to the first values would have let one grant that is revoked 30 times use them all, so a value
earns its code by the words that it spills.

## Upgrading
Guards of 0.4.0 read only wide cells. Packing at the next reboot was simplest, but leaves the 4 GB for months. So the agent
packs in place behind a watermark, and frees the wide pages as it goes. The records reuse the freed addresses, which
keeps a guard's mapping at 10.3 GiB instead of 18.3.

Withholding an old guard's lease is not enough, since its purger needs none, and could read a record as a revoke. So the
count of grants that it knows is set to 0 first.

On real processes, a 0.4.0 cluster with 200,000 grants was upgraded node by node, and its agent through a standby, under
one guard of each release. Neither had a job refused, and the longest wait was 414 ms. After `hold fleet-upgraded` the
same table shrank from 792 to 236 KiB. The new guard was refused nothing, and the old one called nothing revoked.

## The cost of a check
`EpochTableBench` in the agent's tests ran in turn with 0.4.0's jars, on three pinned cores of a busy machine. These are
nanoseconds for `Table.verdict` with 1,024 grants, from two or three runs. Release 0.4.0 took 22 to 24 throughout.

| Step | Packed | Its app was held and lifted |
| --- | --- | --- |
| Every number read from the header; in a noisy minute, when 0.4.0 took 28.5 at best | 32.9 | 35.1 |
| Counts that only rise are remembered | 24.8 | 27.6 |
| So are the codes' values | 22.9 | 25.0 |
| A short path for cells without turns | 21.7 | 24.3 |
| A division by seven without a sign; the last runs | 21.6 | 23.9 |

So a lifted ticket still costs about 0.6 ns more than in 0.4.0. I expected the tag's loop and the volatile loads to matter.
Unrolling the first gained 1 ns at most, and plain loads with a fence gained nothing, so both were dropped.

One run each:

| | 0.4.0 | Packed |
| --- | --- | --- |
| Memory at a billion grants, with three values besides 0 | 3,815 MiB | 1,090 MiB |
| Making that table; checking it | 5.5 s; 3.1 s | 1.4 s; 2.1 s |
| A check at 100 million | 321 ns | 197 ns |
| `findRevoked` for each ticket, at 1,024; at 100 million | 21; 39 ns | 23; 51 ns |
| Raising 25 million cells | 0.29 s | 0.54 s |

Screening and raising are slower. The bench has one app, which flatters screening, since that keeps the last app's cell.

## The standby
The plan was to check the table beforehand. But the running agent is doing that anyway, and a sum that is read under a
writer proves little. So a standby that has just seen its predecessor checks 20 million cells, serves, and checks the rest
at once in short steps. Any other start still checks everything first. In one run with a billion packed grants, a real agent and
guard and a fake log, a hand-over refused none of 3,546 jobs, and the longest waited 371 ms.

## One image for many hosts
Hosts that began to fetch a table more than 2 s apart shared the encoder's budget, but no pages. A cached image of a
billion grants would take about 250 MB in each node and feeder. Instead a transfer begins at the page that the others have
reached, and wraps round. That needs no memory and no new message. Its gain has not been measured, and a host on a slow link
that falls 32 MB behind the others has its pages encoded again.
