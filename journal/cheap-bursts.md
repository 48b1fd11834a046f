# Making a burst cheaper

## The problem
On the wide fleet's workload nearly a fifth of the revokes come in bursts, so bursts set the p99. In 0.2.0 a burst of 1,000
took over four times as long as a lone revoke. The aim was half of that time, and half of the idle log's processor time.
**Both were missed.** A burst takes about a fifth less, and the idle log's own threads about 15% less.

The figures are from `verification/runner/bench server/api BurstBenchmark bursts`: five node processes and 32 hosts, so that followers
feed, on one otherwise unused machine of 32 cores, with TLS and fsync. Each is a run's median in ms, until a burst's last receipt.

## Against 0.2.0
Three alternating runs, with the first three changes below, before the last one and before the new way of feeding.

| | lone | 1,000 grants | 1,000 whole patients |
| --- | --- | --- | --- |
| 60f61fd6 | 7.9, 8.1, 8.5 | 33.1, 33.1, 32.9 | 36.5, 37.0, 36.3 |
| changed | 10.0, 8.2, 8.7 | 28.5, 24.7, 26.0 | 31.7, 29.7, 29.2 |

A lone revoke's 10.0 did not come again, and no switch below moved it.

## Each change by itself
Separate runs drifted by more than most changes are worth. So one cluster switched between the variants every 250 ms,
by the wall clock, for 24 bursts of each kind a variant. There were three such runs, on the new way of feeding and a noisier machine.

| variant | lone | grants | patients | |
| --- | --- | --- | --- | --- |
| the first three changes | 10.0, 9.2, 8.9 | 30.1, 27.5, 26.3 | 38.3, 34.9, 32.1 | |
| without reading as a follower appends | 9.9, 9.7, 8.7 | 38.5, 37.0, 31.0 | 41.1, 39.4, 37.4 | the change stays |
| without reading whole patients ahead | 9.3, 9.7, 8.0 | 30.0, 28.4, 24.7 | 45.5, 40.1, 35.6 | the change stays |
| without minimal replies | 9.3, 9.2, 9.6 | 37.4, 33.7, 29.6 | 39.2, 38.9, 34.9 | the change stays |
| with patients' rows encoded on one thread | 9.1, 10.2, 8.5 | 30.0, 29.8, 24.8 | 32.7, 30.8, 27.3 | taken |
| with lines of 256 revokes, not 64 | 9.5, 9.7, 8.8 | 28.0, 26.3, 24.7 | 36.6, 35.1, 30.7 | not taken |
| with 64 rows a reading thread, not 16 | 9.7, 9.1, 8.2 | 31.3, 28.6, 25.6 | 34.5, 35.9, 29.7 | not taken |
| with each entry handed to the core alone | 9.2, 9.8, 8.4 | 34.3, 29.4, 25.6 | 36.5, 33.1, 31.6 | not taken |
| with one thread, long lines and 64 rows | 9.7, 9.3, 8.9 | 30.1, 28.1, 25.3 | 33.7, 29.5, 30.0 | no better than one thread |

The three that were not taken are a constant each.

- **Reading as a follower appends.** An appended entry may be replaced, so what was prepared counts only if the committed bytes are
  the same. It may also be older than a snapshot that was loaded since, so it names the rows that it was read from.
- **Whole patients.** A grant's row is right as long as the grant is live, but a patient's row can gain a grant. The ledger notes
  the last write in each of 65,536 buckets of patients, and reads a row again if its bucket was written.
- **Minimal replies** are asked for by a header, which older nodes ignore, and the client reads both forms. A new word on the line would
  have made an older node end the stream. The first form numbered receipts by their place, and fell back to the long form after any gap.
- **Long lines** gain 1 to 2 ms at best. An older node ends the stream at one, so a client would have to learn each node's limit, and
  cut a line again in a failover. My first try took 130 ms a burst, since the log's own limit of 64 refused each line.
- **Encoding on one thread** was a surprise. A burst's entries are just over the 128 rows at which the work went parallel.

## Where the time is now
A trace of a burst of grants that took 26.5 ms, where a lone revoke took 8.3:

| the last revoke is | at, ms | busy, ms |
| --- | --- | --- |
| written by the client | 2.6 | 0.8 |
| parsed, and proposed | 5.7 | 3.0, and 1.4 |
| read on a follower | 11.8 | 13.4, on many threads |
| applied on the leader, and on a follower | 15.1, and 17.9 | 4.5, and 3.8 |
| in a proposed seal | 20.4 | |
| sealed in the leader's history | 23.5 | 7.5, mostly beside the rest |
| answered, and read by the client | 24.1, and 26.4 | 2.1, and 2.1 |

The core's profile is flat: no part of applying that could be left out is over a seventh of it. Half of 0.2.0's time would leave 8 µs a
revoke for seven serial stages, which now take 18. That needs the batch's path, with one entry, one answer and one seal for a burst.

**A burst of grants that have already ended is slower than one of live grants,** by a third in two runs on a busy machine, where 0.2.0
has the two level. By reading, the cause is the leader's search for near misses, which reads two rows for each on the core's thread.

## The peak rate
100,000 single revokes a second was not shown: the only machine at hand had a load of about 60, where 0.2.0 missed it too. With 10,000
open (`peak`, four hosts), in alternating runs, 0.2.0 reached 67, 63 and 78 thousand a second, and 2d43f638 reached 54, 59 and 62.
The warm-up passes went the other way: 40, 46 and 50, against 50, 48 and 51. That commit has many other changes, and the cause is not known.
Switching within two runs, minimal replies raised the rate by 41 and 53%. Without reading as a follower appends it was 19 and 4% higher,
where the share of turns alone can make 10%.

## The idle log
Five nodes and four hosts, with variants switched every 1.5 s, on a machine with a load of over 120. The figures are cores used by
Raft's and the log's threads, in three runs. Whole processes were too noisy to compare, since they were still compiling.

| variant | cores |
| --- | --- |
| as in 0.2.0 | 1.47, 1.52, 1.51 |
| all three savings | 1.22, 1.08, 1.03 |
| without the followers' idle probe period | 1.18, 1.36, 1.40 |
| without keep-alives every 300 ms on unused connections | 1.18, 1.20, 1.35 |
| without a follower's core sleeping for 10 ms | 1.13, 1.18, 1.16 |

The idle probe period was meant to work in 0.2.0, but the node's chores counted as a reader of the time. That is mended. It is worth
about 0.2 cores, and showed in two of these runs, and in three runs that counted whole processes. The other two together may be worth as much, but
neither could be told from the noise by itself, and fewer keep-alives leave less margin on a lossy link. They are in 1a6dc92d, and were removed.
