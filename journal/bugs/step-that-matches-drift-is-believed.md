# Fixed: a step that equalled a boot clock's drift was believed

## Who found it
The simulator, with the seed 2000000805, in a run of 800 seeds beyond the 100 that CI takes.

## Cause
If a node's boot clock bore out the wall clocks within a minute, their progress counted as measured. A boot clock may be a tenth fast, so over a long absence it can gain just what the wall clocks were stepped by.
In the seed that was 20 hours away and a step of two. The lower bound was then too high, and ends were revoked early. A slow clock and a step back would have let grants outlive their ends.

## Fix
The wall clocks' progress is believed only if it is within a minute of both the shortest and the longest time that the boot clock allows (`LogClock.bearsOut`). The first leader after an upgrade asks the same.

| Option | Why not |
| --- | --- |
| Ask a second member to agree | Two boot clocks may drift alike, so it only narrows the case. |
| Apply the rule to the lower bound alone | It would hold no grant early, but leaves the leak. |

## What it costs
A log that stands still for over about nine minutes is now in doubt by a tenth of that each way, until `time confirm`. Before, that needed every node to reboot. One member's long absence raises no doubt, since it takes over the
committed bounds as it catches up. By reading, it can raise one if it is elected before it has applied any recent time.

## Tests
- `time.pml` now has drift. `-DBELIEVE_A_MATCH_AHEAD` and `-DBELIEVE_A_MATCH_BEHIND` are the old rule, and fail.
- `ClockSimulation` failed in 1 of the first 20,000 seeds before, and in none of 300,000 after. `SimulatorTest` keeps that seed, and `jump-that-matches-drift-is-believed` plants the bug.
- `LogClockTest` tries rates, spans and steps. `WrongClocksTest.aStepThatMatchesTheBootClocksDriftEndsNoGrantEarly` goes through a node.

Two things in the tests changed. `OneNode.skip` stands for time in which the node runs, but leapt over it at once, so it now leaps five minutes at a time. `anEndDuringARestartIsRevokedAtOnce` demanded
that two hours' stop be believed, which the rule forbids. It makes the same demands of eight minutes, and a second case has the two hours, in which the end now passes through a hold.
Another model read both changes, and found them as strict but for that hold, which the case now counts.
