# Bursts as real callers send them

## The problem
After [the first savings](cheap-bursts.md), bursts of 1,000 single revokes still set the wide fleet's p99. On 200 hosts they took 82 to 108 ms,
and a run's first one 194. The aim was half of 0.2.0's time, with a lone revoke no slower. The plan was one message, one entry and one seal for a burst.

**The aim was missed for a fast caller,** whose burst takes about a quarter less than in 0.2.0. It was about met for a caller that needs 15 µs a revoke.
One entry for a burst was built and gained nothing. The large losses were in two things that no benchmark had: a slow caller, and grants during the burst.

## How it was measured
- **Four cores:** five log nodes on virtual machines of four cores, 1.4 to 1.8 ms apart, with TLS and fsync. A sixth ran the caller and 32 hosts.
  A throwaway program loaded 1.8 million grants and warmed up as the drill does. It then sent 550 single revokes and 200 grants a second, and a burst every 250 ms.
  The machines' speed drifted by a factor of two, so variants took turns within one run.
- **One machine:** `verification/runner/bench server/api BurstBenchmark bursts` on 32 otherwise unused cores.

Each figure is a run's median in ms, until a burst's last receipt.

## A slow caller
The drill's record showed its first burst as about 100 log entries, most of 4 to 10 revokes. Its sender was still cold, and the client's thread outran it.
Each line then cost a JSON receipt at both ends, and each entry a round of Raft. A caller that reads its patients from a database is as slow.

| four cores, 30 bursts of each | fast caller | caller at 15 µs a revoke |
| --- | --- | --- |
| send what has come | 37.0 | 69.6 |
| spin up to 30 µs for the next revoke | 37.1 | 45.7 |
| **rest 1 ms after a group that is not full** | 38.0 | **44.0** |

Resting burns no processor, and does not depend on the caller's pace. It begins only once two revokes come within 0.3 ms.
A shorter spin was in 2aaad226, and was removed in 471806a6 because a fast caller gained nothing from it.

## The first refusal
A node refused grants while over 256 revokes waited, so every burst refused a few. The first refusal in a process stopped the node's event loop
for about 15 ms, and then the client's for 16, in the middle of the burst. I blamed the JSON library, and prepared it at the start (e1ea9313).
The node then still stopped for 10 ms and the client for 17, in one trace each. The log of loaded classes suggests that the rest is the linking of lambdas.
That was removed in 906008df, which raises the limit to 1,500. One Java client has 2,048 open under overload, so grants still give way to it.
A first refusal still costs that time when it comes, as in a failover.

## The smaller changes
| change | what it was worth |
| --- | --- |
| Near misses use the row that was read ahead | Ended grants on one machine, with the other changes up to 82ec8d22: from 35.6, 32.1 and 30.4 to 25.5, 22.7 and 22.5 |
| The other spelling is read only if the store has any such id | The peak rate: from 106, 109 and 106 thousand a second to 120, 113 and 121 |
| Flushes are no longer consolidated (f7ade557) | On one machine: from 25.5, 23.6 and 25.5 to 23.0, 21.2 and 22.7. A thousand separate requests took 66 to 82 before, and 68 to 73 after |
| Rows are written ten times a second, and a burst is hashed on one thread | Together, on four cores: from 39.1 to 38.0, and from 45.7 to 44.0. Each row writer used about 70% of a core at the peak rate in 0.2.0, and uses about 55 |
| A group's chunk and seal are looked up once, and a fingerprint needs no charset encoder | Not timed by themselves. A profile gave what they replace about 0.5 and 0.4 µs a revoke |

The changes up to 82ec8d22 made a lone revoke 0.2 to 0.4 ms slower in each of three pairs on one machine. I did not find which of them does.

## Not taken
| option, on four cores | outcome |
| --- | --- |
| The leader waits 0.5 ms for more of a burst, and makes two entries or one, not eight | 56.1 and 59.0 against 59.2; in other runs 37.0 and 39.4 against 38.7, and 42.7 against 41.7 |
| One or two reading threads, not three | 79.4 and 56.1 against 53.7 |
| A lower priority, or a longer time slice, for reading, hashing and writing | 60.4 to 78.1 against 57.9 |
| G1 with huge pages | 44.0 against 37.5, in separate runs |
| RocksDB's multi-get, or blocks of 1 KB | 8.2 to 9.2 µs a row against 8.5, with cold caches |
| A hash index in each block; mapped files | 7.2 and 6.0 µs a row, in one run. Neither was tried end to end, and mapping was [rejected before](ledger-storage.md) |

None of these was committed. Two mechanisms that a review wanted gone stay. The receipt pacers [cut a stall fivefold or more](gathering-revokes.md#acceptances-behind-receipts-again),
and a cut-off's replies are as long as they were. `WriteBehind` takes half a core at the peak rate from a thread that is 85% busy.

## Against 0.2.0
Three alternating runs on one machine. A lone revoke is 0.8 to 0.9 ms slower than in 0.2.0.

| | lone | 1,000 grants | already ended | whole patients |
| --- | --- | --- | --- | --- |
| 60f61fd6 | 7.4, 7.7, 6.6 | 31.1, 30.9, 27.4 | 28.0, 27.9, 26.4 | 34.6, 34.5, 32.0 |
| 906008df | 8.3, 8.5, 7.5 | 24.6, 21.2, 21.5 | 23.9, 21.7, 21.2 | 26.4, 24.5, 24.9 |

Three alternating runs on four cores, before the last two changes. The machines were slow during 0.2.0's third.

| | lone | 1,000 grants | already ended | whole patients | slow caller |
| --- | --- | --- | --- | --- | --- |
| 60f61fd6 | 27, 31, 56 | 80, 61, 106 | 72, 67, 124 | 76, 67, 127 | 124, 110, 184 |
| 46e481e5 | 33, 32, 33 | 49, 59, 60 | 54, 62, 56 | 58, 63, 63 | 61, 66, 62 |

**The peak rate.** With two clients, `bench fenceline-singles --every-ms 0` gave 0.2.0 117 thousand a second in each of three runs, and 46e481e5 113 to 121 in a later sitting.
Before that commit the leader's core thread was 91% busy, against 70% in 0.2.0, and reading for near misses was part of the difference. One client reaches 68 to 83 thousand, and 58 to 65 with 0.2.0.

## What is left
A follower spent about 28 µs on a revoke before these changes: 12 to read its row and key, 7 to write rows, 4 to apply it and 4 on the history. On four cores the
other traffic leaves a burst little more than one core, so its time follows that sum. The reads are the largest part, and their profile is flat.

## Wrong guesses
- **That bursts ran in cold code.** After the drill's warm-up, about a tenth of the samples on a node's threads were in the quick compiler's code, and a later burst deoptimised next to nothing.
- **That fewer entries would be the gain.** They saved no time at all. The client's lines mattered.
- **That the reading threads starved the syncs.** Syncs did take twice as long during a burst, but fewer or meeker readers lost more than the syncs gained.
