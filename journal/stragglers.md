# The slowest guard of 4,000

## The problem
A receipt waits for the slowest guard on the slowest of 16 hosts. Earlier runs could not rank any remedy,
because the machines' speed drifted by more than a change was worth ([receipt-latency.md](receipt-latency.md)).

So this time one run held every variant. A temporary switch in the agents and the leader picked the variant
from the wall clock, two seconds each in turn, and both traced every round. The run was full-storm with 3
million grants for 144 s: 4,000 processes on 16 eight-core VMs, and 5 log nodes on four-core VMs. Each row is
about 15,000 revokes. Times are p50 / p90 / p99 in ms.

| round spacing, grace | second thread | feed sent to the last host's report | request to receipt | healthy shown as fenced |
| --- | --- | --- | --- | --- |
| 4, 30 | | 8.7 / 13.7 / 24.2 | 22.4 / 37.1 / 161 | 0 |
| 4, 30 | yes | 8.8 / 12.4 / 19.6 | 22.0 / 28.9 / 43.9 | 0 |
| 4, 5 | | 8.5 / 12.0 / 16.8 | 21.8 / 28.4 / 39.2 | 0.0065% |
| 4, 6 | yes | 8.6 / 12.7 / 20.2 | 22.1 / 30.8 / 56.5 | 0.0007% |
| 2.5, 30 | yes | 9.6 / 13.4 / 20.8 | 23.1 / 32.0 / 50.1 | 0 |
| 7, 30 | yes | 7.2 / 10.1 / 17.4 | 21.7 / 30.6 / 93.7 | 0 |

The p99 of the whole path mostly shows which row a few stalls of the API happened to fall in. The third
column is the one to compare, and even there the first row carries those stalls.

## Options
- **A second thread in each guard**, woken when the first is 1 ms late, on the idea that the first sits behind
  a processor that the hypervisor has taken (0326b6f, removed in 993f733). It cut the guards barred at a
  short grace ninefold, but no host's rounds were quicker at any percentile. It costs a thread in every component.
- **A short grace for all.** It had the best tail, and used a fifteenth of the 0.1% that may be shown as fenced. But a
  host that is short of CPU would bar healthy guards in every round, without limit.
- **A short grace out of a budget.** A host earns 0.03% of its outcomes, and bars after a sixth of the grace
  only while it can pay for it. Otherwise it waits the full 30 ms.
- **Closer rounds** were slower. Waking 250 guards holds the agent's thread for 1.5 to 2.4 ms, about 8 µs
  each, and rounds then run into each other. Rounds 7 ms apart gave the same median as 4 ms.

## The choice
The budget, with the spacing set by the size of the largest host.

The traces showed one thing more. On nearly every host a round's p90 was 3 ms and its p99 6 to 8 ms, which is
two rounds. A guard that missed the first poll was not looked at again until the next round's wake-ups were
done. The agent now polls and reports before it starts a round that overlaps the last.

## Wrong guesses
I expected the tail to be guards stuck on stolen processors. One host did lose a tenth of its time, and was the
slowest for a third of the receipts, but its whole round was slow and not one guard's. The receipts over 50 ms came in
a few bursts, in which acceptance and the reply were slow and gathering was not.

## The result at full size
Three runs of full-storm, with the [heap goal](heap-growth.md) and the cheaper API as well, on one set of 22 VMs. "Stolen" is the time
that the hypervisor kept a machine waiting, over the time that it worked.

| commit | stolen, median and worst machine | complete, p50 / p99 |
| --- | --- | --- |
| 7f36e1f | 7%, 27% | 20.8 / 50.2 |
| e6f9585 | 3%, 8% | 16.7 / 37.0 |
| f2e47c7 | 5%, 44% | 20.8 / 51.3 |

The code before these changes gave 29 to 31 and 57 to 69 ms, but on other VMs, so that is not a clean comparison. The slow
receipts are now mostly ones that were accepted in 5 to 10 ms and then waited for a host, and there were fewest in the run with least stolen
time. Even that run had about twenty short spells of 40 to 110 ms. I did not trace them; the agents' own heaps, which are left alone, are a suspect
([since traced](traced-rounds.md)).

On one crowded machine the changes bought nothing that three runs can show. `box-storm` with a new seed, old (1a87701) and new
(f2e47c7) alternately on a 32-core EPYC VM that ran nothing else; all six held:

| | accepted, p99 | complete, p50 | complete, p99 | shown as fenced | jobs run, millions |
| --- | --- | --- | --- | --- | --- |
| old | 211, 45, 43 | 69, 39, 37 | 272, 101, 92 | 0.0001% | 1.61, 1.84, 1.87 |
| new | 40, 40, 38 | 45, 44, 42 | 96, 92, 85 | 0.002 to 0.004% | 1.75, 1.73, 1.76 |

The hypervisor disturbed the first old run. Against the other two, the new median is 5 ms **worse** and 6% fewer jobs ran. The
cause is not known. The same old code had given 426 to 1,679 ms on a noisier day, which shows how little unpaired figures mean here.
