# A feeder answers for its hosts

## The problem
Between machines, with 10,000 hosts, the log's cores read 113,000 reports and 39,000 requests for leases a second, and acceptance took 5.5 s ([where the time goes](where-the-time-goes.md)).
The nodes [summarised](summaries.md) their hosts for the leader, but each still fed, awaited, read and merged every host in every round.

**A second cause was a limit.** A feeder took 1,024 connections, and a host makes three. So 10,000 hosts do not fit behind 20 feeders, and a third of their links were turned away.
`WideStormTest` ran so. The runs between machines did too, if they kept the 20 feeders of the smaller fleet. The limit is now 2,048.

## What was built
A node still admits each host, checks its history and brings it up to date. Once the host takes the live feed, the node *hands it over* to the feeder. All such hosts are then one subscriber,
which the link calls child 0. The feeder keeps their `Tally`, which is the class that nodes use, makes their heartbeats from its own, and packs their requests. Leases return as columns.

| question | chosen | rejected |
| --- | --- | --- |
| How does a node know that a feeder merges? | A flag in its `Hello` | A new version of the link, which an older node refuses |
| What does a feeder's list name? | Its children. The node translates each list once, and gives it a version of its own | Tables. The node would have to check them all the same, and tell the feeder of each eviction |
| How does a withdrawal reach a summary? | The node blanks that place, under a new version | Telling the feeder, whose summaries may be on their way. `relay.pml` also finds the false answer if the version stays |
| Who ends a handover? | The node, in the order of its frames | The feeder, on seeing `Unsubscribe`, which races with a handover that is on its way |
| What clocks the next round? | A third position: what all but the late have reported, cleanly or not | The summary's. If every host has a dead component it speaks for nobody, and each round would wait for lateness |
| Who sends backups and spares their heartbeats? | The node, as before | The feeder. Its copy of the node's position is up to 200 ms old, and agents judge a parent by it |
| A feeder with a mirror of the table | | Still rejected, for [the same reasons](feeders.md). Child 0 gets a catch-up as any subscriber does |

The feed is thus written once for direct hosts and for a feeder's, and so are the summary and the packing of requests. The feeder's window for each child is still separate code from `Rounds`.

## What each change gained
The simulator ran five nodes, 40 feeders and 10,000 real agents, for 2.4 s with 80 revokes. These are the samples of Flight Recorder inside `Core`, for all five nodes, in ms of the thread's CPU. Each ran once, on a crowded machine.
All parts share one heap of gigabytes, so nearly every access misses the cache, and there is no TLS or Raft. Compare the rows, and do not take them for cores.

| | summaries | all of `Core` | reading feeders | heartbeats | applying renewals |
| --- | --- | --- | --- | --- | --- |
| cfaf15eb, whose rounds were kept 140 ms apart | 2,342 | 2,951 | 608 | 679 | 544 |
| Feeders merge, and rounds are not kept apart | 4,875 | 2,201 | 146 | 617 | 602 |
| Heartbeats on a wheel, and leases in a ring | 4,913 | 1,795 | 134 | 273 | 627 |

The new code made at least twice as many rounds. **I had taken the reports for nearly all of a node's work, and here they were a fifth.**
**The ring gained nothing that this shows,** since the cost is the cache miss for each host. It is kept because it allocates nothing.
What a node still does for each host is four renewals and about six heartbeats a second, and a look at its certificate every 2 s. None of that depends on the rounds.
The feeders' samples rose from 1,530 to 4,886 ms with the further rounds. A feeder's one thread and the hosts' machines are now what limits a round.

## Changes that came with it
- **A list is made anew once its newcomers' whole reports have cost as much,** and no longer only after 500 ms. With the handover's delay, a cold start's last moves had passed 29 reports whole in `WideStormTest`, and this made it 1.
  A host is also handed over at the next chores, and not at its next heartbeat. I did not measure the two apart.
- **The spacing of rounds is deleted.** It had also kept the backups quiet, which I nearly lost with it: a node learns the usual receipt in steps of a thirty-second, and until then would back up every host.
  The expected time now has a floor and a ceiling that grow with the fleet, at 150 ms and 700 ms for 10,000 hosts. Those two constants are reasoned from the floor's times, and not tuned between machines.
- **A round waits for each feeder's last timely host,** where it let 1% be missing. A host that is late by a usual receipt's time is not waited for.
- A summary tells each host's own answer, which [ends a wrong roll call](bugs/roll-call-blames-frozen-hosts-neighbours.md).

## Tests
The simulator found each new planted bug: a stale list at seed 192, a lost exception at 1, an early report at 1, an early lease at 7, and a shared answer at 0. I wrote them, and `relay.pml`, after the code and before it was merged.

`WideStormTest` counted after a fixed 3 s, when a cold start's moves were still going on. With 10,000 hosts it then found 35 whole reports, against its limit of 20. It now waits for the moves to end, with the same limits. With 10,000 hosts behind 20 feeders it passes: 1,143 summaries and no whole report, and 5 with a stalled host. 1,000 hosts take about 1,270 summaries.

One seed of `SimulatorTest` failed once the timing had changed, with no fault of the feeder's. An agent that restarted was five revokes behind a feed of four, got a whole table that lifted a hold,
and [waited out its leases](bugs/lift-overtakes-hold.md), as it must. The judge now excuses that host for a time after that refusal.
Two reviewers, both models, found the first version too lenient: it took the agent's word, and each later part of a table renewed the excuse. It now counts only
the first refusal since a lease, and only if the committed requests show that a hold was closed between the two tables. With 3 s that seed failed again, since the agent rightly
refuses until its leases have ended. The limit is 6 s, for a lease, the 2 s between two tries, and a renewal. It has no planted bug.

## The upgrade
Five nodes, three feeders, 24 agents and 48 guards of 04dc6709 served 20 revokes a second. The feeders were stopped, and two new ones and one old one took their places. Then the nodes were replaced one by one.
All 3,000 receipts completed with the right size, no guard stopped, and no check was late. It ran once to its end, on four crowded cores. Twice before, the old release's own set-up timed out beside other work.
Once, my script stopped nodes on a timer before their predecessors were back, lost the majority, and left 777 revokes without a receipt by its end.

## What to do next
1. **Measure between machines.** Nothing here was. Watch `gather_received_total{kind="report"}`: if it follows the hosts, the spread within a feeder exceeds the time that counts as late.
2. **Move a feeder without its hosts starting over.** It is not built. It is also why a cold start takes over 4 s to settle: feeders move to their nodes, and their hosts leave and return.
3. Renewals are the largest cost that is left for each host, at every node. Only an entry that names a list, and not its hosts, would end that.
4. `Forwarder` keeps a `Tally` for each feeder of 0.5.1. That can go once no such feeder must be served.

## What a review left
A model read the change and found no false receipt or wrong lease. Two of its points were not taken up. A node does not check each host's answer in a summary against its
own position, which matters only for a faulty feeder, and feeders are trusted. And `Handover` does not pass on that its first host is silent, so one round may wait for a host
that has just caught up. [The runs between machines](where-the-time-goes.md) came later.

A third model checked the judge's last excuse, and accepted it with gaps. Another bad message or a restart lets the agent renew it, it outlasts the next lease, its 6 s do not follow
the run's own lease, and nothing checks that a lease could still run. [Those gaps are closed](the-judges-excuse.md). `RollCallTest` now lags by 250 ms, as the expected failure did. It was seen to fail on the old code only at 220.
