# Tracing a receipt at full size

## The problem
Three runs of full-storm had a p99 of 37 to 51 ms, and short waits of 40 to 110 ms for one host that nobody had
traced ([stragglers.md](stragglers.md)). The agent's heap was the first suspect.

A temporary patch timed every feed, ring, report, commit and sync. It also switched each remedy on or off for a second at a time,
by the wall clock and independently of the others, so that one run compares them all. The run was the whole of full-storm, on 22
eight-core VMs about 2 ms apart. Its p50 was 18.9 ms and its p99 28.5. **The machines were calm:** one host lost 11% of its
working time to the hypervisor, and no other over 1%. That, and not the remedies, is most of the gain over the earlier runs.

| stage | p50 | p99 (ms) |
| --- | --- | --- |
| client, network and API | 2.0 | 4.1 |
| the revoke's commit, with a sync of about 1 ms | 3.6 | 6.5 |
| the wait for the next round | 1.7 | 5.0 |
| feed sent to the last host's report | 6.7 | 13.9 |
| the seal's commit | 3.4 | 6.3 |

## The long waits
Of 120,060 receipts, 398 took over 40 ms. In 321 the hosts had reported and the seal came later, as it does for an open effect. Another 67 were one
spell, in which a feed took 80 ms to reach a host. That host resent a TCP segment then, and its agent was not waiting for a core.
Nearly all the rest were in the first 3 s. So the run had one such spell and not twenty, and those of the earlier runs stay unexplained.

The table's scrub and the search for slots took 0.3 ms at the median and 6.4 at worst, 20 times a second.

## Remedies
Each side of a row is about 53,000 revokes. Times are off → on.

| remedy | receipt, p50 | receipt, p99 | accepted, p99 | kept |
| --- | --- | --- | --- | --- |
| four threads wake the guards | 19.7 → 18.3 | 29.5 → 26.9 | 9.5 → 9.5 | yes |
| five Raft rounds open, not two | 19.3 → 18.6 | 28.4 → 28.4 | 9.7 → 9.2 | yes |
| feeds 3 ms apart, not 5 | 18.8 → 19.1 | 28.3 → 28.5 | 9.4 → 9.6 | |
| a 100 µs scheduler slice for agent and guards | 18.9 → 19.1 | 28.7 → 28.2 | 9.5 → 9.5 | |
| ten times the savings for the short grace | 18.9 → 19.0 | 28.3 → 28.5 | 9.4 → 9.6 | |
| the agent polls four times as often | 19.0 → 18.9 | 28.4 → 28.4 | 9.6 → 9.4 | |
| the first two together | 20.1 → 18.0 | 29.6 → 27.0 | 9.9 → 9.3 | |

A shorter run gave 8% and 6% off the median for the first two, and under 1% for `SCHED_BATCH`. With 16 parties and five nodes, five
open rounds took the p50 from 16.7 to 15.6 and the p99 from 26.3 to 23.2. Closer feeds did nothing there either.

**Waking.** One futex call wakes 250 guards one after the other. The agent now moves them to four queues, which is cheap as it wakes nobody, and
threads empty those side by side. Guards are unchanged. In the trial the agent left all four queues to helpers, and on eight saturated cores
that made the median 20% *worse*, presumably because a helper must wait for a core. So the agent goes through every queue itself as well (80e2b97).
That form was compared only on one busy 32-core machine with four hosts of 250: 0.4 to 0.6 ms better at the median in three runs,
and a p99 that was better in one and worse in two.

**Heaps.** Half of the agents ran ZGC as shipped, and took 6,000 to 35,000 page faults. The others ran the serial collector on a
48 MB heap touched at start, with next to no faults and pauses of about 1 ms. Their rounds were alike, so the options stay.

## One crowded machine
`box-storm` had become 5 ms slower at the median since 0.1.0. The cause is probably the spacing: with 16 hosts of 62 guards it had gone
from 4 ms to 2.4, which is two thirds more wake-ups on a machine that is short of CPU. Switched by the second in three runs,
2.4 against 4 ms gave medians of 68.6 / 71.1, 54.6 / 49.2 and 47.0 / 44.1; the hypervisor disturbed the first. The pause is now the sum
of the agents' and the guards' shares, which is 3.7 ms there and unchanged at full size.

Then 67e05b4 and 4fd1a52 alternately, on a 32-core EPYC VM that ran nothing else. The workload was `box-storm` cut to 25 s, a million grants and
800,000 queued jobs, so it is all backlog. All six held.

| | complete, p50 | complete, p99 | jobs run, thousands | waited for the hypervisor, s |
| --- | --- | --- | --- | --- |
| old | 72, 57, 49 | 233, 136, 112 | 536, 553, 598 | 146, 11, 1 |
| new | 55, 48, 45 | 155, 120, 115 | 617, 614, 620 | 11, 2, 1 |

The machine grew calmer throughout, which favours the new code. Between runs that were equally disturbed the median is up to 3 ms better and
3 to 12% more jobs ran, but **the p99 is no better**.

## Overlapping the hosts with the first commit
Not built. Agents could be sent a revoke as it is proposed, and mark its cell as in doubt, so that guards wait and refuse nothing. A seal
later in the same term commits only if the revoke does. That saves one commit at most, 3.6 ms of 19. It needs a new table format, cell numbers before the
ledger has applied the entry, and a way to lift doubts after an election, during which valid jobs would wait or be refused. With 16 parties
it would take about a fifth off the p99, and twice etcd needs two fifths.

## Wrong guesses
- **The agent's heap.** A soft limit of 64 MB, meant to keep ZGC on warm pages, made it collect up to 20,000 times in four minutes. Those hosts
  were the last to report for 97% of the receipts.
- **That the short grace's savings run out.** More of them changed nothing.
- **That whole runs could rank spacings on one machine.** In five of six, the hypervisor kept the cores waiting for 700 s or more.
