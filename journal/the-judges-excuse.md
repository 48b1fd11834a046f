# The judge's one excuse

## The problem
Under mild faults the simulator lets no valid job be refused. But an agent must [turn down a whole table that lifts a hold](bugs/lift-overtakes-hold.md) until its leases have ended,
so the judge excused such a host for 6 s. A model that checked this [accepted it with four gaps](merging-feeders.md#what-a-review-left), and no planted bug tried it.

**A fifth gap was larger: hardly any run used the excuse.** I counted the excused refusals in the first 400 seeds with holds, and there were none. One seed had once met the case by luck.
A bug planted on that path would have been missed with or without the excuse.

## What was done
`TableExcuse` now holds the rule, and belongs to the host.

| gap | now |
| --- | --- |
| Another bad message, or a restart, renewed it | There is no second excuse until the host has caught up and been sent a lease |
| It outlasted the next lease | It ends 50 ms after that lease arrives |
| Its 6 s did not follow the run's lease | It ends one lease length and 2.5 s after the last lease or the agent's start. That is never later than before |
| Nothing checked that a lease could still run | There is none unless a lease came, or the agent started, within a lease on the slowest clock |
| Hardly any run used it | Each seed from 1,700,000,000 has a host miss a lift twice, with leases of 2, 2.7 or 3.5 s, with and without feeders |

An agent's start counts as a lease, since it cannot know what the last agent gave out. I rejected counting the limit on the host's own clock. That is what the agent does,
but on a slow clock it would have been 6.7 s, and so looser than the old rule. A rare seed may therefore fail on a slow clock with no fault of the agent's. None has.

## What it finds
The sound code passed 500 of the new seeds, in which the first hundred had 47,826 excused refusals. Each planted bug ran 40 seeds under both judges.

| planted bug | seeds failed, old judge | new judge |
| --- | --- | --- |
| `table-keeps-guards-waiting`: the new lease is kept from the guards until 5.4 s after the refusal | 0 | 26 |
| `table-waits-for-longest-lease`: the agent waits 3.5 s whatever the cluster's lease | 0 | 7 |
| `table-refused-yet-counted`: the refused table's position is taken without its cells | 26 | 26 |

So the old excuse did hide two kinds of bug. The third shows that it never covered a wrong answer: it is read in one place, for a job refused as "lease expired".
The first gap and the fourth have no planted bug, and `TableExcuseTest` pins them.
