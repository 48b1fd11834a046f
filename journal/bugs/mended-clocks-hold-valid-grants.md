# Partly fixed: clocks that are mended while the log is down hold valid grants

## Who found it

A model tester. It comes from the fix that made a step back count as a jump.

## How it showed

After a step of 30 minutes back, the nodes were stopped, and started with right clocks. A grant with 20 minutes left was
held.

## Cause

The log keeps only the jump's size. A starting node cannot tell clocks that were mended from clocks that stayed wrong
through an outage of that length, and so takes the later time.

## Fix

A node that restarts within one boot now [sees the mending step](wrong-clocks-move-end-dates.md#within-one-boot), which
cancels the first. For a reboot, the leader keeps the time of a step back in a setting, and the next leader counts the
day from there. A setting needs no new kind of entry, and older nodes store it too.

A step of under a day that a reboot of every node mends is left. To the nodes it is the same as an outage of that length
under clocks that are still behind, in which the grant has ended. So no fix can free it safely.

## Test

In `WrongClocksTest`, `aStepBackThatIsMendedWhileTheLogIsDownHoldsNoGrant`,
`aStepBackThatIsMendedDuringARestartHoldsNoGrant` and `aRebootNeitherEndsNorProlongsTheDayOfAStepBack` failed without the
fix. `norDoesAShortOneThatIsMendedByAReboot` is the expected failure.

## Cost

Two more entries for each step back. Not timed.

## Since the rule of measured time
Under [the rule of measured time](../measured-time.md), the holds last until `time confirm`, which lifts them at once. To a node that
has rebooted, the mending is the same as an outage under clocks that are still wrong, so it stays a known issue.
