# A region's return from a power cut

## The problem
On a saturated machine, a return had held receipts for 6 s and refused valid jobs. The target is a p99 under 1 s and no lost work. The plan was to ration catch-ups. **No run on a quiet machine has shown
the target to be met or missed.**

## In the simulator
A returning node there applies entries late, by a lag that shrinks. Its hosts reboot and need whole tables. These are the slowest times from commit to seal after the return, in ms, over two seeds.
A calm one takes 52.

| the returning nodes | 12 hosts | 12 hosts and 3 feeders | 36 hosts and 6 feeders |
| --- | --- | --- | --- |
| Replay 8 s at twice the live rate | 429 | 123 | 410 |
| Replay 2.4 s at 1.3 times that rate | 598 | 123 | 566 |
| Stay 0.9 s behind | 123 | 56 | 121 |

The worst comes as hosts move home to a node that is nearly up to date, which may still be one heartbeat and 300 ms behind. No host elsewhere lost its lease, and `FailuresInAStormTest` holds both. So the protocol
has no wait of seconds in it, and **no rationing was built.** Tables and retained entries already go through windows of their own.

## At the peak
`box-power-cut` ran twice on 32 cores, but other tenants took 7 and 9 of them. The median with no fault was about 400 ms, against the usual 140.

| | 8e37fe18 | eafa5968 |
| --- | --- | --- |
| The loss: acceptance stalls; the slowest receipt, ms | 884; 5,360 | 852; 5,033 |
| After the return | Receipts took 6 to 14 s, and from the seventh second on the client refused revokes | The median was 0.3 to 1.3 s in each second. The client refused 43,836 revokes |
| The busiest threads, 12 s after the return | Not measured | The returning nodes' loops, at 57%. The leader's ran for 24% of the time |

- **The refusals were a bug.** Grants wait behind revokes, and had filled the client's 60,000 calls. [Revokes now have room of their own](after-an-election.md#the-client).
- **One client cannot carry the peak once an acceptance takes about 90 ms, nor its revokes alone at 200.** Its window holds 2,048 revokes or 512 grants, and the second run's commits alone took 140 to 270 ms. That explains the starved grants. It also fits the
  first run, whose growing delay implies about 4,500 revokes a second, beside ten idle cores, but that run kept no traces. Even when all is quiet, a client in the lost region needs about 400 of its 512 places, by arithmetic.

## What to try next
Repeat the drill on a quiet machine. If the window is still the limit, give grants one of their own, since a node already makes them yield to queuing revokes. A wider window for all
[was a mistake once](ready-successor.md#the-client).

## Timed afterwards
Three runs at 93808c68 lost two to four cores to other tenants. After the return, receipts had a p99 of 546, 658 and 412 ms, and the slowest took 652, 762 and 608.
The loss itself stalled acceptance for 541, 551 and 674 ms, and its slowest receipts took 4,908, 4,971 and 4,975. No work was lost. The builds and the stolen time both
differ from the two runs that missed, so which of them mattered is not known.
