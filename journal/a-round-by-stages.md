# A round, stage by stage

## The problem
With 200 agents a round took about 6 ms where the prototype's takes 1.5, and a lone revoke took 5 ms against a target of 3.5. [Removing hand-offs](one-loop.md) had bought little,
and nothing said where the rest went.

## Method
[A patch](a-round-by-stages.patch) has every process note the time of 28 stages in a ring in shared memory, and runs the suite's cases under several JVM settings. Processes of one machine share a clock, so the
notes merge into one line of time. Each figure is the median offset over the last 4 s of one run, on a quiet machine of 32 cores with nothing stolen. With the notes on, the cases took what they had taken without.

## A lone revoke: 5.2 ms with 16 hosts
| stage | ms | what it is made of |
| --- | --- | --- |
| From the caller to the leader's stamp | 0.48 | The client's loop 0.10, the link 0.15, the API 0.05, the hop to the core 0.11, admission 0.07 |
| The commit | 1.23 | Proposing 0.10, sends until the second follower has it 0.28, its hop to the disk's thread 0.10, **the sync 0.49**, the restart mark 0.06, the answer 0.13, the hop to apply 0.07 |
| Applying it | 0.23 | |
| The gathering | 1.46 | Waking the API and the history 0.12, **16 sends 0.49**, the last agent's wake-up 0.41, its report 0.32, the seal 0.12 |
| The seal's commit | 1.27 | As the first, with a sync of 0.49 |
| From there to the caller | 0.56 | Applying and building the receipt 0.27, the link and the client 0.29 |

**No stage has over a tenth of it.** The two syncs, 16 sends at 31 µs and thirteen wake-ups at about 0.1 ms come to 2.8 ms, before any work is done. So 3.5 ms would leave 0.7 ms for all the code of four
processes, where it now takes 2.4. The machine on which the prototype took 1.3 ms ran the product in 3.2, so it was much faster than this one.

## A round: 6.6 ms with 200 agents
| stage | ends at, ms | |
| --- | --- | --- |
| The commit | 1.60 | The sync takes 0.6 with five nodes on one disk. |
| The first follower begins to feed | 2.46 | The notice takes 0.15, the hop 0.10, decoding and reading rows 0.22, applying the seal and the revokes 0.28. |
| The last follower has applied it | 3.37 | It was last in each of those steps. |
| The last of its 50 sends | 4.50 | A send takes about 25 µs, which on loopback includes delivery and waking the agent. |
| The last agent has its feed | 5.89 | The benchmark's agents share four threads, and each took 53 µs: **2.7 ms in a row.** |
| Its report is read; the summary is at the leader | 6.16; 6.43 | |
| The seal and the next requests are proposed | 6.61 | |

A receipt takes half a round to wait for the beat, one round, the next round's first 2.2 ms, and the client's 0.6. That makes 12.7 of the 14.0 that were measured.
**The gathering is 4.1 ms of the round, and is the price of 400 packets and 200 agents' turns.** With the agents on 16 threads it was 3.8, since the sends are then the limit.
Half of etcd's time needs a round of 2.5 ms, which is what the commit and the notice take here with no host at all.

## What was tried
One run each, p50 / p99 in ms.

| setting of the log's JVM | lone | 200 agents | a round | the log's cores |
| --- | --- | --- | --- | --- |
| As it was | 5.2 / 8.9 | 14.0 / 23.5 | 6.6 | 4.1 |
| The same, after 80 s of load and not 20 | | 11.8 / 19.7 | 5.7 | 3.6 |
| Six compilers, a tenth of the thresholds, and the usual inlining | 4.8 / 7.7 | 11.6 / 22.0 | 5.5 | 3.9 |
| G1 with a young generation of 64 MB, touched ahead, on huge pages | 5.4 / 8.6 | its load was late | | |
| ZGC with 400 MB touched ahead, and compiled code on huge pages | 5.6 / 11.0 | 15.2 / 28.3 | | 4.3 |

**A sixth of the fleet's figure is code that has not been compiled yet.** What runs once in a round is called 3,000 times in the benchmark's warm-up, and the optimising compiler waits for 5,000.
I had expected page faults and the reach of the TLB to matter most. The faults fell from 3,300 a second to 900, and nothing got quicker.

On a crowded machine huge pages do pay. Followers of one cluster do the same work at the same moments, so they can be compared where runs cannot. One with `-XX:+UseTransparentHugePages`, which under ZGC covers only
its 35 MB of compiled code, used 14, 14 and 18% less CPU than its neighbour in three samples of one run, and 3% less in an earlier one. G1 on huge pages did about as well. The usual inlining showed no gain in five minutes.

## Compiling sooner
A second quiet run, on a later build with a cheaper agent, had one run of each.

| | as it was | a tenth of every threshold | and six compilers |
| --- | --- | --- | --- |
| 200 agents; the log's cores | 15.1 / 24.9; 4.3 | 11.8 / 22.9; 3.7 | 12.3 / 21.8; 3.6 |
| The same at 10 revokes a second | 20.0 / 30.1; 1.8 | 18.1 / 27.4; 1.6 | |
| A lone revoke | 5.2 / 8.9, in the first run | 5.5 / 9.1 | |

So the thresholds are the whole gain, and it is one of the first minutes: a node gets there by itself after 80 s. A lone revoke's warm-up of 30,000 calls needs none.
Lowering every threshold also cost a start about a tenth more CPU, beside unchanged nodes of the same cluster. **So only the optimising compiler's are lowered.** The quick one's have long been passed after 20 s of a storm.
That exact setting has not run on a quiet machine.

I expected it to harm a starved start, and it helped. Three cold nodes shared four crowded cores with their load of 500 revokes a second, for 12 s, in turns.

| | acceptance, p50 / p99 in ms | complete receipts, p50 |
| --- | --- | --- |
| As it was | 1,464 / 3,766; 2,069 / 5,264; 1,812 / 5,780 | 4,991; 5,746; 5,566 |
| The optimising compiler's thresholds at a tenth | 182 / 1,003; 123 / 658; 414 / 1,296 | 4,230; 2,330; 1,504 |

My guess is that a long queue at that compiler makes the JVM leave the profiling out of other code. I did not check.

**The quiet fleet's 18 to 20 ms are mostly the hosts'.** The revoke is applied after 2.7 to 3.7 ms, and the followers' sends take 3 ms, against 2 in the storm. The last agent has its feed 8.6 ms after the first, against 3.4.
The agents' JVM kept its usual thresholds, and has seen only 300 rounds by then. Whether that or cold caches is the cause is open.

## The peak
A profile of three nodes at 3,000 revokes, 900 grants and 900 ends a second was as flat. Reading rows took 12% of a follower, applying 11%, the history 8%, RocksDB's background work 8% and the log's disk 12%.
One thing was plainly wasteful. **Each single grant had an entry of its own, and also cut the revokes around it into separate entries,** since requests kept their order.

Now a beat's grants share entries, and revokes pass the grants of other patients. Each grant is applied by the code that applies a lone one, with its own key and answer. A request cannot see the rows that its own entry has written,
so a patient's second grant goes into a second entry. My first version flushed everything instead, and a profile showed that it shared little, since a patient's grants come together.
A grant's key is also read once, ahead of its turn, where it was read again on the core.

**It has shown no gain in CPU.** With 200 agents at the peak on the quiet machine, the first version took 20.0 / 32 ms on 7.9 cores, and no sharing took 18.6 / 32 on 7.6, in one run each. Packets fell from 94,000 to 87,000 a second.
The final version has not been timed. In a test, 30 grants of ten patients take three entries, where they took 30. I expect it to save about a tenth, and it should be taken out if a timing shows nothing.
At 7.6 cores for 16,000 operations a second, the log is far from the target of 4.

I chose that over merging the grants into one batch. A batch fails whole, so one patient at a limit would have refused the others.

### It was taken out
`verification/bench/suite peak` ran three times in turn on 32 cores, with sharing (3dce7425) and with only that deleted. The rule was set beforehand: keep it if the log's CPU is lower in every pair, and by 5% at the median.

| | shared entries | an entry for each grant |
| --- | --- | --- |
| The log's cores | 6.75, 7.38, 7.32 | 6.88, 6.21, 7.38 |
| The whole machine's CPU, s | 856, 852, 838 | 861, 857, 827 |
| A receipt, p50 / p99 ms | 20.9 / 41, 8.1 / 20, 9.4 / 23 | 10.8 / 41, 20.9 / 46, 13.3 / 32 |
| A grant | 10.8 / 26, 3.7 / 11, 4.5 / 14 | 5.1 / 22, 10.6 / 27, 6.3 / 19 |
| Time that the machine's cores waited for its host, s | 404, 73, 101 | 441, 372, 162 |

**The CPU is the same within 1%,** where I had expected a tenth less. The times are better with sharing in two pairs of three, but they mostly follow the last row, and it had the two quietest runs. So a gain in time is neither shown nor ruled out.
My guess at the reason is that a beat's entries already share one append and one sync, so an entry of its own costs a grant only its parsing and the head row.

It cost a field in the log's format and a rule for which requests may pass each other, so it was deleted before any release had it. [The patch](shared-grants.patch) brings it back. Reading a grant's key once, and the tests that compare a beat's answers with lone ones, stayed.

## Not built, and what each could give
| idea | by the trace |
| --- | --- |
| Call streams on the core's loop | Two hops, 0.2 ms of 5.2. A stuck core would take the health check with it. |
| Building a request once; bursts as flat arrays | Reading and admitting a request take 0.12 ms. At the peak the API's part is 6% of a leader. |
| Encoding an entry once for all followers | Under 1% of a leader with two followers. An append's cost is its send. |
| Syncing on the thread that read the append | 0.1 ms in each commit, and a stalled disk would stop the link. |
| Sending the commit's notice from the link's thread | About 0.4 ms of 13. It must prove that the node still led when it read the commit's index. |
| Waking the history after the feeds | 0.05 ms. |
| Releasing requests so that their commit ends as the gathering does | 1.3 ms of 13, for 60% more rounds. At the same number of rounds it gains nothing. |
| Slicing a heavy request | It is on none of these paths. It still holds the core for up to 150 ms. |

Together they would take about a tenth off either case. What could take more is a cheaper agent, and feeding before the commit, which would hide 2 ms of each round.

## Against the last release
With the landed thresholds, three pairs of `fleet 200 3` gave medians of 13.2, 12.1 and 11.9 ms on 3.7 to 3.8 cores. 04dc6709 gave 13.5, 11.9 and 12.4 on 7.5 to 8.0.
So the log's CPU has halved, and a receipt is no faster. Acceptance is slower, at 6.2 to 6.9 ms against 4.8 to 5.5.
