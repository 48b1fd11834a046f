# The log's time advances only by what was measured

This replaces the design in [clock-jumps](clock-jumps.md).

## The problem
The log revokes a grant at its end, and a revoke purges data. So a wrong clock loses data if it is ahead, and leaks it if it
is behind. The earlier design recorded *jumps*: a signed difference, a second one for a step back, a share for a silence, a
day after which each was believed, and a poll of all members after a reboot. Two releases mended it one history at a time.
`bugs/` has over twenty pages about it, and several of them are about the mend of another. Seven were still open.

They had one cause. The log believed a time for reasons that say nothing about the time: that it had stood for a day, or that
all nodes agreed. Nodes that follow one bad time server agree for ever.

## The rule
Each node carries two bounds forward by its boot clock, and the leader commits them with the wall time every 10 s
(`LogClock`, `Timekeeper`, `LoggedTime`).

- If the boot clock bears out the wall clocks' progress within a minute, both bounds gain that progress. Otherwise they gain
  the least and the most that a boot clock of an allowed rate can have measured.
  [Only a short span](bugs/step-that-matches-drift-is-believed.md) can be borne out.
- Time that the leader has not measured adds only to the upper bound, unless it is under a minute.
- A member that has measured more tells the leader its bounds. A maximum makes order and repeats harmless.
- An end is held by the latest of the three, and revoked by the earliest. Within a minute of each other they become one.
- Only `time confirm` believes the wall clocks. It needs the operator's own reading of the time, and voids earlier bounds.

## The options
| Option | Why not |
| --- | --- |
| Go on mending the jumps | Each mend needed a further remembered quantity, and no invariant said when they were enough. |
| One replicated time | After an unmeasured outage it must either gain the outage, and so revoke early under clocks that are ahead, or not gain it, and so let grants outlive their ends. `-DONE_TIME` in the model fails. |
| Believe a time after a day, or once all members agree | `-DBELIEVE_AN_OUTAGE` and `-DBELIEVE_A_STEP` fail, and so does the planted `jump-outage-is-believed`, in 99 of 100 seeds. |
| Take the boot clock as exact | The planted `jump-drift-is-forgotten` revokes early in 37 of 100 seeds. |
| Ask the hosts | They follow the same time server, and reboot in the same power cut. |

## What the checks found
`time.pml` at first had exact boot clocks. `ClockSimulation` runs the real `LogClock` on three nodes, with steps, outages, reboots, an
absent member and one drifting clock, and judges by the true time.

The simulator broke the first version in 16 of 100 seeds. A member was away, the log then stood still for ten hours, and the
clocks stepped back by ten hours. The last committed time thus looked fresh, and the member, now the leader, took over its
upper bound in place of its own. A leader now keeps the higher of the two. A follower still takes the leader's, or one
deposed leader's wide guess would hold valid grants whenever it led again.

Two seeds still failed. The clocks were ten hours ahead, and were put right during a whole reboot of ten hours, so no time
seemed to have passed. A later step back then passed for the mending of the first. A leader that has measured nothing now
raises the upper bound to the wall time, however fresh the log looks.

The unit tests found that a step in the first 20 ms of a new log was believed, since no time had been committed. The leader
now proposes the first time before anything else. They also found that a hold was lifted as a step back was mended, because a
node allows for its clock's old reading until it restarts. It now drops that reading when a doubt ends, and no hold is lifted
at an end that the wall clocks have passed.

## What a tester found
A model tester ran three real nodes under libfaketime.

- **An upgrade with all nodes stopped believed the clocks.** They had stepped 40 days ahead meanwhile, and a grant with 30 days
  left was revoked, which 0.5.1 would only have held. The first leader now starts from the log's last request, unless it has
  followed a leader of the earlier release or no grant is live. A rolling upgrade thus raises no doubt, and a stopped one does.
- **`time confirm` said that it would revoke no grant, and revoked one.** It counted held ends, but a confirmation also ends
  withdrawals' days. It now gives the number of all open holds as its bound.

A reviewer, also a model, found three more by reading.

- **A member told only its lower bound,** which is 9% short if the wall clocks do not bear it out. After an outage of ten hours, a
  grant could work 55 minutes past its end. My test had fed an exact time by hand, and my simulator excused every outage that the
  leader had not measured, so both hid it. A member now tells its upper bound too, and the simulator excuses only an outage that
  no present member measured.
- **Having once followed an earlier leader was believed for ever.** It now counts only if the clocks have not stepped since.
- **A recovered grant has no last hold.** That is [open](bugs/recovered-grant-runs-out-of-holds.md).

One passing case became part of a known issue, as the rule forces: a step back that is mended while every node reboots now holds
grants until the time is confirmed.

## Limits of holds
A doubt is only safe if a hold is always possible. A doubted end was revoked at once if its patient had 1,000 holds, or its
grant had used up its cell's 2,047 turns. The first limit no longer counts for these holds. For the second, the cell's last
odd value is kept for the log and the connectors, and is never lifted. The grant then stays stopped with its data kept, until
a revoke ends it. A wider counter would have changed every host's table for a case that needs 2,047 holds of one grant.

## What it costs
- A whole reboot that takes over a minute needs an operator's command before ends are revoked on time again. Access stops on
  time meanwhile, and purges are late by the outage. An alert and the status name the command.
- A step during a long stop leaves a doubt of a tenth of that stop, even once it is taken back.
- A held end is a hold with a receipt. At first it took the ordinary path of holds, and in the tester's one run on a busy machine a million
  held ends refused a bystander's work for 16.1 s. A mass is now [announced](announced-holds.md).
- One small entry every 10 s. Entries have version 8, and so has the history.

## Tests that were replaced
`ClockJumpsTest` and two cases of `FailoverTest` tested deleted classes and the poll of all members. The cases of
`WrongClocksTest` and `EndDatesTest` that demanded a revoke after a day, or once all members agreed, now demand a hold until
the time is confirmed. The rule forbids what they asked for. The tester, who wrote none of them, confirmed that, with two
exceptions. One shared check confirmed the time where no long stop called for it, and the cases of nodes that disagree had no successor.
Both are mended.
