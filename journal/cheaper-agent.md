# A cheaper agent

## The problem
Between machines, 2,000 agents used 24 to 26 cores against the floor's 4 to 5, and [that load lengthens the tail](where-the-time-goes.md). A real agent in a drill's storm took 0.07 to 0.08 cores,
and the target is 0.03. [The earlier entry](agent-cost.md) counted wake-ups, and could not explain an idle agent's 0.035 cores.

## Method
Old and new agents ran side by side behind the same two feeders and three nodes, all on three cores of a crowded virtual machine. A *real* agent was its own process with the shipped options,
20 guards, and both copies of its table on a disk. A *shared* agent was one of 25 in a process, with one guard and no copy, as in the fleet benchmark. The table had 400,000 grants.
The *peak* was 18 uneven batches of 480 revokes a second, which is about what a host of a wide fleet sees. The *storm* was 50 batches of 13. CPU is from each thread's `schedstat`, in thousandths of a core, over 28 s.
The profiles are async-profiler's. **Nothing here was run between machines, or in a drill.**

## The roofline
This is arithmetic on the profile of a shared agent, and not a measurement.

| Each second at the peak | Least work | µs |
| --- | --- | --- |
| 18 feeds | A wake-up, a read, a send, and a TLS record each way: about 70 µs here | 1,300 |
| 8,600 changes | A cache miss each, which overlap, and 6 bytes to decode: about 50 ns | 400 |
| 18 scans | A fence, and one `lseek` for each guard: 1 to 2 µs | 30 for each guard |
| 4 renewals | No packet. One wake-up of each guard, and one of the agent for their answers | 200, and 100 for each guard |
| 5 heartbeats of the backup | A wake-up, a read and an acknowledgement | 250 |

That makes about 2.3 for a shared agent and 4.6 for a real one, with warm caches. A real agent's caches are cold at every wake-up, which multiplies its cost by about three, in every function alike.

## What the profiles showed
- **A feed's cells were fetched one miss at a time:** 29% of a shared agent at the peak. Only packed feeds overlapped their misses.
- **A real agent ran profiling code.** At 20 to 50 calls a second, a method needs minutes to reach the optimising compiler, and one that runs with each renewal needs twenty.
- **The copy on disk was a fifth to a quarter of a real agent,** and its folding read every cell. At a billion grants with few revoked, the peak would have set off a 27 s rewrite about every 30 s, for each copy.
- **The idle agent's cost was the clock's questions.** A node asks each host every 40 ms if it has few, so one of two hosts answered about 30 a second. Among 50 hosts an idle agent takes 17.
  That is unchanged, since the readings bound the times in receipts.

## Each change
| Change | Gain |
| --- | --- |
| A feed's cells are fetched 256 at a time | Applying fell from 29% of 5.8 to 18% of about 5.5, in two profiles |
| Chores wait up to 95 ms for a feed, a renewal allows for a round twice as long as the last, and up to 32 guards are woken together | 48 wake-ups a second became 40. `StormCostTest` leaves one timer for each lease, and no packet for a renewal. |
| The door's thread sleeps until someone comes | 4 wake-ups a second, and 0.15 to 0.2 |
| Lower thresholds for the optimising compiler | The loop of a real agent, with the same jars: 24.4 became 16.6 at the peak, and 32.0 became 24.4 in the storm |
| Folding skips zeroes, and comes after 4 MiB or a byte for 64 grants. An append opens the file once. | 100 million grants, with 0.1, 1 and 10% revoked: 814, 928 and 1,280 ms became 101, 151 and 546, for identical files |

| All together, in successive spells | cfaf15eb | c33cdd25 |
| --- | --- | --- |
| A real agent at the peak, from its second minute | 62, 51, 42, 44, 37 | 47, 33, 34, 23, 26 |
| Then in the storm | 48, 40 | 30, 31 |
| Then idle | 18 | 17 |
| A shared agent at the peak, once compiled | 7.1, 7.1, 7.0, 7.1 | 5.7, 5.2, 5.4, 5.2 |
| The same in the storm | 7.1, 7.2 | 6.4, 6.3 |
| A real agent's anonymous memory over ten minutes, in MiB | 93 to 98 | 84 to 89 |
| Packets a second at the peak, both ways | 88 | 86 |

**A real agent meets 0.03 cores at the peak after three minutes, and is at that line with 50 feeds a second. It misses it in its first minutes, which is all that a drill sees.** A shared agent is a quarter
cheaper, and still over twice its roofline. That is far from the floor's fifth. The memory differs for a reason that I did not find: with only these changes, it was the same as before.
The last four minutes offered 25,000 revokes a second, which the log could not carry on those cores, so the soak at that rate has still not been repeated.

## The compilers
These are whole processes in the storm, over successive spells of 40 s, on the old jars.

| Options | Thousandths of a core | MiB resident |
| --- | --- | --- |
| As they were | 76, 70, 57, 38, 33 | 122 |
| The quick compiler alone | 45, 51, 48, 46, 45 | 109 |
| The optimising one alone, after 1,000 calls | 98, 64, 40, 36, 32 | 112 |
| All thresholds at a tenth | 58, 42, 33, 31 | 131 |
| The usual inlining | 90, 137, 73, 37, 46 | 122 to 147 |

The quick compiler never gets better, perhaps because of the handles for shared memory. The optimising one alone saves 10 MB, but leaves every rare path, such as an abort or a handshake, to the interpreter.
Lowering only the last thresholds gave most of the gain for 1 MB. More inlining on top of that saved a seventh of the loop, and cost more than that in compiling for the first minutes.

## Not built
- **Answering the guards with the next feed** would save the last four timers. But the wait comes off the guard's lease twice, by up to 80 ms, for about 4% of the CPU.
- **A quiet backup** would save ten packets and five wake-ups a second. An agent moves only to a parent that it has heard in the last 225 ms, so a failover would wait up to 800.
- **Fewer acknowledgements.** They are a third of the packets. A report's is delayed by 40 ms, and rounds are further apart than that. The floor pays the same.
- **A link without Netty's pipeline.** Reading, TLS, decoding and sending are about half of what is left, in a dozen pieces of which none is over 8%.
- **Syncing the copy less often,** or only one of the two. The manual promises 0.2 s.

## What I had wrong
I expected packets to be the agent's to cut. It already sends one for each feed, with the renewal in it. The rest follow from the number of rounds and from the backups, which the nodes decide.
When all hosts were starved, in one run of the fleet benchmark, the quieter half of the links, which I take for the backups', carried 41% of the packets and 46% of the bytes. That is where I would look next.
These batches also leave no revoke waiting between rounds, so leases and heartbeats came by themselves, eight times a second. A feeder holds those for the next feed only in a steady storm.
