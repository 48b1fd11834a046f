# Receipts that say who held them

## The problem
A component worked on for 1.6 s after a revoke, and its receipt said that "it had no work open". One that the kernel killed at its deadline was shown as "exited", and no log named it.
The seal was made from each host's latest report, and a report only said what was still open. So whatever had ended left no trace.

## Options
| option | |
| --- | --- |
| Two more causes, such as `work_stopped` and `killed` | On paper. A cause makes a component an exception, so `counts.blocked`, the alerts on fenced components and the drill's `healthy_fenced_share` would all change their meaning. Having had work open is also independent of how a component is stopped: it may since have exited, or lost its lease |
| The leader remembers the `held` lists that it has seen | On paper. An effect that is aborted within a millisecond is in no report, or in one that a follower merges away, and a new leader has seen none |
| **A list of its own in the seal, from a record that the agent keeps until the seal** | Built |

The time could be the agent's, as a duration, which would survive a change of leader exactly. But a reader wants a time of day, and a paused agent takes a revoke late, so "1.6 s after its host took it" can mislead.
The leader stamps the moment at which it hears of the stop. That is always a true upper bound, and a new leader's is merely later.

## What went wrong
The first version listed every hold from its start. Sixteen frozen guards with full slots then made a report of 174 KB, where `ReportsTest` allows 16. A report now lists only work that has stopped, with neighbouring revokes that stopped together as one range.
Work that is still open is in `held` already, and the seal takes it from there if the host then falls silent.

## What it cannot say
An agent sees that a process ended, and not why. "Killed" means that it ended with an effect open in the last fifth of its lease, or later.
A host that is cut off before it reports names nobody, so the wording of `blocked_at_host` no longer claims that no work was open.

## The price
Receipts with open work are of format 3, bundles that hold one are of format 2, and log entries are of version 3. Every other receipt keeps the format that it had.
