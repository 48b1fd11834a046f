# Letting answers clock the feed

## The problem
With 200 agents on one machine a receipt took 16 ms at the median, the same as tuned etcd. Three constants set most of that, and each had been
[chosen for machines whose packets went through a tunnel](request-pacing.md): requests left every 10 ms, a feed cost 80 µs of rest, and the leader fed at most 16 hosts.
Nothing said which hop or which host a seal had waited for, so that was built first. The leader now publishes the time to each follower and back, each node the time to its
hosts and back, and the leader which parent and host came last.

These are means in ms from those metrics, for `verification/bench/fleet` at 667 revokes a second on a quiet 32-core virtual machine. Each column is one run of 8 s.
The log's transport and storage changed too between e7a649c2 and 42c34413, which is what shortened the commit and the seal.

| | 200 agents, e7a649c2 | 200, 42c34413 | 2,000 and 20 feeders, 0.4.0 | 2,000, 42c34413 |
| --- | --- | --- | --- | --- |
| Commit | 2.9 | 1.8 | 3.4 | 3.1 |
| Gathering | 5.3 | 5.3 | 43.2 | 36.7 |
| of which to a follower and back | | 1.3 | | 1.9 |
| of which from one follower to its hosts and back | | 2.9 | | 30.1 |
| Seal | 2.5 | 1.8 | 2.8 | 2.6 |
| The rest in the log, mostly the wait for the beat | 5.8 | 2.8 | 6.2 | 6.3 |
| At the client, p50 / p99 | 17.8 / 29.9 | 12.4 / 21.8 | 56 / 96 | 50 / 80 |
| The log's cores | 6.5 | 7.8 | 6.8 | 6.0 |

The rest of the gathering is the wait for the slowest of four followers. **The targets of about 7.5 / 13 ms, and of a p99 of 50 with 2,000 agents, are missed.** The hosts'
hop is the largest stage in both. The benchmark runs 50 agents on each of four threads, or 167 on each of twelve, and the hosts' processes spend about 60 µs on a report. With
2,000 agents they used 10.7 cores, so those twelve threads were nearly always busy. Real hosts do not share a thread.

## The design
| | before | now |
| --- | --- | --- |
| Requests wait | 50 µs for each host, up to 10 ms | as long as the median gathering, less the distance, and never longer than before |
| A round waits | 80 µs for each feed, or 8 times that while hosts owe answers | for the answers that have had the time to come back, and 10 µs for each feed |
| A follower forwards | every millisecond, one message for each report | with the round's last answer, in columns |
| A backup feeds | all the time, at an eighth of the pace | at that pace, while receipts are 1.5 times older than usual |
| The leader feeds | up to 16 hosts | on a link under 0.6 ms, as many as a packet train shows that it can reach in 4 ms; on others, ten for each millisecond |
| A slow follower | keeps its hosts | loses them, and is measured meanwhile |

A summary drops nothing of a report. A set of clean hosts with one position would be about a tenth of the size, but the leader could no longer check each host's roster,
incarnation and sequence, and a lost message would matter. At about 10 bytes a host, that did not seem worth a new safety argument.

## What each part gains
One run each with 200 agents, so differences under a millisecond mean little. The first three share the older transport.

| | p50 / p99, ms | beats a second | cores: the log; the hosts |
| --- | --- | --- | --- |
| e7a649c2 | 17.8 / 29.9 | 100 | 6.5; 2.2 |
| The beat, rounds, summaries and waiting backups | 14.1 / 25.2 | 216 | 8.2; 2.7 |
| And the leader is made to feed all, at 5 µs a feed | 11.5 / 21.0 | 330 | 7.8; 3.2 |
| 42c34413, in which the leader chose not to | 12.4 / 21.8 | 238 | 7.8; 2.7 |
| That, with a beat 1.7 times as long | 12.9 / 20.1 | 182 | 5.8; 2.1 |
| 0.4.0, with a follower stopped for 20 ms in every 40 | 21.5 / 43.5 | | |
| 42c34413, likewise | 12.2 / 23.2 | 270 | |

In the fifth and the last row the leader fed hosts for part of the run. So 200 hosts are at the edge of what its probe allows on that machine, and those rows do not
isolate their change. **The longer beat looks like the better trade,** and was measured too late to be tested and adopted.

In the simulator a stalled path still costs 70 to 93 ms with backups that wait, over 20 seeds. The agent now chooses its parents at most every 20 ms, and does its chores
with a feed instead of on a timer. That showed no gain above the noise: 59 µs of the hosts' CPU for a report before, and 56 after. A profile of it is flat, and a quarter
is the send.

## Options that were not built
- **Backups at full pace** would hide a slow follower, and double the feeds, which are the largest cost of both the log and the agents. Moving hosts away costs nothing
  while all is well.
- **Each host races its two parents.** It needs no new message, but a stalled backup delivers a fresh batch right after each stall, and so looks quick. A host would have to
  go back to it to find out, which spoils the p99 each time. Marks that follow from the digest cannot be chosen by the stalls.
- **Gathering during the commit** would hide the shorter of the two stages. It needs a state in the table that survives the agent, cell numbers before the ledger has applied
  the entry, and a refusal that is neither a revoke nor a hold. It is the only way left to take a whole stage out.

## What went wrong
- **I trusted the packet train on any network.** Between real machines, whose tunnel delivers a burst in one piece, it made the leader look several times quicker than the 47 µs
  a host that its rounds then took. To judge by the subscriptions, the fleet moved to the leader and back about eight times in one run. Each commit took up to 1.9 ms longer,
  and `full-wide` took 37 / 76 ms where 0.4.0 took 27 / 53. The train now decides only on a link under 0.6 ms, and a leader that has given a fleet up takes none for a minute.
- **I expected the shorter beat to do most of it.** It gave 3.7 ms, and cost 1.7 cores. On a wide virtual machine a wake-up costs more than a feed. A follower that spread
  50 hosts over four threads spent 64 µs on each feed, and the leader, with 50 on each thread, 31.
- **The first judge of followers started from their shortest round trips.** Those differ by chance, and in the simulator it called a healthy follower slow in 7 of 20 seeds.
  That exposed an older fault: a host that is advised to move to its backup had none until the next heartbeat, so a stall then took 433 ms. The host now keeps its old primary
  as the backup, and the judge uses only marks. All 20 seeds then stayed under 94 ms.
- **Leaving a primary whose term is old made hosts switch at every tick,** when the node with the new term had itself gone silent. The simulator ran out of time on it. A host
  now moves only to a later term.
