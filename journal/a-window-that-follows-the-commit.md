# A window that follows the commit

## The problem
The leader admitted requests against seven budgets of weight and two reserves, and refused a small request that did not fit. Weight in flight is rate times delay, so at the national peak those budgets bound at 0.25 to 1.5 s
of delay. Distance alone became refusals. On one machine the same budgets were too wide: [a modest caller](a-modest-caller.md) waited behind all 4,096 revokes of a busy one.

## What was chosen
Every request queues at the leader, in a line for its caller, its kind and its size. Revokes get twice the weight of all other kinds together, and within each of the two the lines take turns by weight. A request is refused only after a second in the queue, or if its
line has used its share of 96 MiB.

The log takes **as much work as the core could apply during one commit, and 15 ms more.** That is a product of rate and delay, and neither factor is fed back from the queue.

- The rate is the measured time of applying, for each kind. The whole path is slower than that, so the core never waits for a round trip.
- The delay comes from the probes' round trips and the majority's times for a write. Probes have a link of their own.
- A line with under 64 items in flight does not wait, which is the modest caller. One batch can always enter.
- A line that has been alone for a second gets 60 ms in place of 15, so that bulk loads keep their depth.

A lone bulk load now has five batches ahead of a revoke where it had four, if the core applies them in 60 ms. Work on large rows had a budget of its own, and now only weighs more.

## What was not
These were worked through on paper, and none was built.

| Design | Why not |
| --- | --- |
| Shrink the window while requests take longer than the least delay, as TCP Vegas does | On a noisy machine every commit is late, whatever the window. It would shrink to its floor, which between regions is below the peak. |
| Learn the commit's time from the requests themselves | Under a flood they include the queue. A minimum over time creeps up, and one stall leaves the window wide for as long as the flood lasts. Draining the log to measure, as BBR does, costs each burst a round trip. |
| `Shares` of the window, with no queue | It only refuses, and one batch that overshoots leaves nobody any room. |

The window does not see a bottleneck outside the core, such as the history's disk. Then up to 60,000 items wait in the log, much as before.

Raft itself may now have 1 MiB of small appends out to a follower, in place of 256 KiB, which is a burst's worth at 100 ms. That was not measured by itself.

At first all lines took turns alike, with grants charged double. A reviewer, which was a model, showed that one revoking token beside ten that flooded grants and lookups then got an eleventh of the log, and that many modest
lines could fill the window. That broke the promise that revokes come first. So revokes have their own share, memory and part of the window, and batches of grants let theirs pass for half a second. The national runs below came before that.

## Three things that the queue made necessary
- A token can be withdrawn while its request waits, so the leader checks it again on the way out of the queue. Batches had lacked that.
- A revoke of a whole app waits out a mass of ends, which can take half a minute. It does so outside the window, which it would otherwise close.
- The loop turned away stale calls in anyone's backlog. It now counts each caller's own.

## Batches and the fleet
A batch waited while the hosts had 10 million revokes unreported between them. For 2,000 hosts that is 5,000 each, so a burst of 40,000 in batches took eight gatherings. Each host may now have 40,000, up to 80 million in all.
At the 72 million a second that [4,000 agents on one machine](shared-catch-up.md) once took, that is 1.1 s of the 2 s that a host may trail. That case was not run again.

## Measured
Between 60 machines in three regions, one run each. The new build also has the client's wider windows and joined grants, and [the changes to the log's processor time](the-logs-processor-time.md), so these do not show the intake by itself.

| p50 / p99 of a receipt, ms | 75cbe4a0 | e10d37cc |
| --- | --- | --- |
| The peak | 174 / 275 | 164 / 344 |
| 25,000 revokes a second, beside 3,000 grants | 2,974 / 4,058, and 120,469 never accepted | 197 / 369, and nothing failed |
| Bursts of 40,000 | 836 / 1,498 | 807 / 1,336 |

The leader refused nothing in those bursts, and a revoke's mean time in the intake was 14 ms. **The aim of 800 ms is missed,** since the leader's machine takes only about 45,000 a second.

By itself the intake is measured on a clock that the tests move. In `DistanceTest` the old one refused part of 40,000 lone revokes, and failed requests at a commit of 600 ms. It passed the grouped bursts and the commits of 45 and 250 ms, so
at the national distances the client's window, and not the old budgets, was the first limit.

In `BusyCallersIT`, with the node and five floods on five cores, a modest caller's revoke was complete after 103 ms at the median, against 9 alone. The worst of 60 took 288, so **250 ms is not shown** there. That was one run, and none on a quiet machine.
