# What is left after an election

## The problem
At the peak, the slowest receipt under a paused leader took 524 to 547 ms, against a target of 350. A new leader was in office after 290. No small machine can
carry that load, so each step was counted on a simulated clock, and only the whole was timed, on 32 quiet cores.

One such run of `box-leader-loss`, at 8e37fe18, had a leader in office after 312 ms and its first seal 7 ms later. The slowest receipt took 497 ms, and its revoke had been
accepted 1 ms before the pause. After a kill those times were 162 and 380 ms, again for a revoke that was already accepted. So the time went after the seal, or before the
request for the receipt had arrived.

## The client
`ClientBacklogTest` runs the real lane at the peak's rates, with an election after 280 ms.

| | revokes that reach the new leader before the oldest | calls before it | calls for the 2,800 revokes |
| --- | --- | --- | --- |
| Before | 1,300 | 252 | 226, or 155 after a kill |
| Calls move before any is sent | 0 | 0 | 226, or 155 |
| And groups that wait are joined | 0 | 0 | 47 |

- **The order was wrong.** News of a leader sent the queue at once, and the calls at the paused leader moved only at the next tick, up to 5 ms later. By then the window was
  full of younger revokes and of grants. The oldest waited until a cold leader had accepted all of those.
- **Groups are joined when they leave the queue.** I first deleted the gatherer's rest of 100 ms in an outage, as this seemed to replace it. A test showed that the rest also
  keeps lone revokes from using up the lane's capacity, so it stays.
- **Grants could shut revokes out.** In an overload they wait behind revokes until the lane is full, and a full lane refused everything. Revokes now have room of their own.

## The hosts
A fleet of up to 16 hosts is fed by its leader. Its hosts gave a paused one 80 ms to tell of the new term, like any other node, and were meanwhile fed by their backups, which
wait until a receipt is overdue. A host now leaves at once if its primary has also been silent for 250 ms. With commits of 10 ms, the slowest seal of the new term's first
200 ms came after 43 or 44 ms in three seeds of the simulator, and now after 17 or 18, as when all is calm. Fleets of 60 hosts, with feeders or without, lost nothing before either.

## Not done
- **A shorter silence.** The 250 ms are [what TCP needs](fast-failover.md) to send a lost packet again.
- **A narrow window at a new leader,** which would let the oldest revokes through its cold code alone. It is one more control, and needs a quiet machine to be tuned.

## A follower that is stopped for half of the time
An [earlier figure](parents-stay-put.md#the-stuttering-follower) from the simulator was a p99 of 18 ms against 12, with no known cause. Its client sent each revoke to a node
at random, and so a fifth of them through the stopped one. The Java client goes to the leader. With such a client, three seeds give these times from commit to seal, as p50 / p99 in ms.

| 60 hosts | calm | the first 2 s, at most | later |
| --- | --- | --- | --- |
| Without feeders | 5 / 8 | 19 | 5 / 8 |
| With six feeders, in two seeds | 7 / 10 | | 10 / 20 to 22 |

So the simulator meets the target without feeders, and `FailuresInAStormTest` holds it to that. **With feeders it is missed,** because nothing that is measured moves a feeder.
That stays, since each move makes all of a feeder's hosts start over.

## What is left
**None of these changes has been timed at the peak,** so the targets of 350 and 250 ms are not shown to be met. If the slowest revokes are still accepted ones, look at their `receipts` line. It is sent after a
window of revokes, goes to a worker to read two receipts, and only after the seal asks the majority to confirm its token. The last two could overlap. The rehearsal does not run that line, and has no host either. A log of
class loads showed both being linked after an election, though on cores too slow for the rehearsal to have ended.

## Timed afterwards
Three whole runs of `box-leader-loss` at 6df8f453, on a quiet machine, beside the one run at 8e37fe18. None lost work or killed a component.

| Milliseconds | before | after |
| --- | --- | --- |
| Paused: the slowest receipt | 497 | 422, 419, 451 |
| Cannot be dialled: acceptance stalls | 2,016 | 783, 755, 743 |
| Killed: the slowest receipt | 380 | 219, 283, 244 |

After a pause the election itself comes at about 295 ms, and acceptance stalls for 360. So 350 for the slowest receipt needs an earlier election.
