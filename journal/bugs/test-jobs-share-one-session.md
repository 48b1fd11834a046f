# Detached servers starved the tests beside them

## How it showed
On a machine about 15% slower than usual, four jobs failed in one full run. One was [the cold log](cold-log-falls-behind.md), and one
[a bundle's time limit](bundle-gives-up-on-busy-nodes.md). `NewestServerIT` ran out of its ten minutes, after 521 s in the run before. In `RollCallIT`,
the test's own guard did not answer within half a second, so it was shown as silent.

## Cause
Two things were wrong with the runner.

1. Linux shares a core among sessions first. Every job had the runner's session, whose weight was spread over all 32 cores, but each server of `fenceline up`
   has its own. On a loaded machine, a spinning process in the shared session got 1.0 s of a core while one in its own got 2.9 s.
2. The CPU of those detached servers was not counted, and three nodes and an agent take about 35 s of it to start. `RollCallIT` was recorded at 0.3 cores.
   So the schedule put more such jobs together, which starved them and made them look lighter still.

I did not reproduce `RollCallIT`'s failure. It passed once on two cores at a load of 100, in 211 s.

## Fix
Each job has its own session, and runs under a process that adopts what it detaches. The next full run, still on the old schedule, showed the true load: three jobs on four cores
took 516, 547 and 453 s, at 1.1 to 1.5 cores each. So every test that runs the release's commands now has four cores of its own. `NewestServerIT` is three jobs, with the same twelve classes. No test's limit changed.
