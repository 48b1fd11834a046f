# K1, explained and not fixed: a start of the whole log stalls

## Who found it

A developer, a model, in one start of 27, whose logs were not kept.

## How it showed

Acceptance stopped for 23 s after all nodes were killed and started under load.

## Cause

`medium-cold-start` was looped with its logs kept, with 3 million grants and 500 new ones a second. That gave 40 starts in
four runs, on 32 cores that other work kept at a load average of 80 to 175. The runs' longest stalls were 21, 52, 50 and
27 s, and some of them span more than one kill. No epoch was lost and no effect was late. Two runs broke the
drill's rule that every receipt completes: they ended with 95 and 5,910 open, and over 57,000 revokes not yet accepted.

| step, in the 38 starts that reached a leader | usual, s | longest, s |
| --- | --- | --- |
| From loading the snapshot to a majority's open gates | 1 to 4 | 8.5 |
| From there to a leader that others follow | 0.2 to 3.2 | 3.2 |
| From there until it has replayed its log and serves | 3 to 11 | 18.3 |

The table's second row leaves out three starts, whose first leader was deposed or killed again before it served.

So the time goes into the replay. The kernel's `schedstat` was sampled in 25 starts. The leader's core thread ran for 0.4 to
2.8 s of each replay, and waited for a processor for most of the rest, such as 15.7 s of 18.7. The stall
also feeds on itself: a node that is killed before its next snapshot has more to replay.

The receipts that were open had most likely been completed, and not yet fetched. The drill gives up 30 s after its last
second, and the Java client sends every revoke that is not yet accepted before it asks for any receipt again. The logs of
those two runs are gone, so a run with a million grants and six kills was given 85 quiet seconds at its end, at load
averages of 70 to 140. Up to 14,000 revokes were open at once. All 116,725 completed, within 19 s of the last one being
sent. The 4,289 whose receipts came over 8 s after their acceptance had all been accepted just before a kill. The log had
put their `last_stale` at most 4 s later, and the client got them when its backlog was gone, up to 57 s later.

One more run, held to 8 cores at a load average of up to 295, accepted nothing for 60 s while it loaded its grants. Its
leaders called their disks stalled four times, and each took up to 25 s to apply what came before its election. That is
[a starved log](starved-or-slow-log.md).

Whether the first stall had this cause cannot be known, since that machine was not thought to be short of cores. The
pauses of K21 were not reproduced.

## Fix

None. A leader must not answer before it has applied its log. A quicker replay is work on speed, and
[more snapshots](../cold-start.md) were tried before.

## Test

`StartGateTest.aSlowReplayDoesNotKeepTheLogFromAccepting` holds the replay, and is an expected failure under the name
`unexplained-stalls`. The pauses of K21 have no test.

A reviewer objected that no quicker or shorter replay could pass that test, which is true.
`aStartReplaysNoEntryThatWasSecondsOld` is a second expected failure, which counts the entries that are replayed, so
earlier snapshots would pass it. Its nodes stop in order, so a snapshot at each stop would pass too, and leave the stall
after a kill.

## A snapshot at each stop

That was proposed again, and not built. It helps only when the whole log is stopped in order, and then it moves the work from the start to the stop of the same outage. The stall after a kill, which is the one that was seen, would remain.
