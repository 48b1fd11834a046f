# K15, partly fixed: clocks that are wrong together move end dates

## Who found it

A reader of the journal and the manual of release 0.3.0, a model.

## How it showed

If most clocks of the log and the hosts are two hours ahead, a grant with one hour left is revoked, for good.

## Cause

The cluster has no source of time but its own machines.

## Fix

None is possible inside the cluster. Take one run in which all machines are off for two hours, and another in which they
are off for a minute and come back with clocks two hours ahead. Every disk, clock and message is the same in both. The
grant has ended in the first, so work under it must be refused, and it has not in the second. The same pair of runs with
clocks that come back behind shows that an end can be late.

What can be seen is used already: a node that sees its wall clock step against its boot clock allows for both readings,
so a step alone ends nothing early. Refusing work without revoking, for as long as there is doubt, would need a doubt,
and after a restart there is none. See also [the times in receipts](all-clocks-wrong-together.md).

Holding first was weighed again for 0.5.1. The log would have to treat every long outage as a jump of the clocks. On
right clocks, grants would then be revoked up to a day after their ends, and new consents would meet those holds. That
breaks a promise in ordinary use, and still loses the data unless someone mends the clocks within that day. It was not
built.

## Test

`WrongClocksTest.clocksThatAreAllAheadFromTheStartEndNoGrantEarly` is an expected failure.

## Within one boot

The pair of runs above differs in the boot clock unless the machines reboot. So a node now saves its last reading of the
nodes' clocks beside those of the hosts, and its next start takes a difference for a step. A step back is ignored if the
reading is over a day old, since the others may have come to believe it. A step of less than a quarter of the time away
passes for drift.

`aStepAheadDuringARestartEndsNoGrantEarly` and `aStepBackDuringARestartLetsNoGrantOutliveItsEnd` failed without this.
The file `witnesses` has version 2. Not timed. The proof still stands for a reboot of every node.

## Since the rule of measured time
Under [the rule of measured time](../measured-time.md), clocks that are ahead revoke nothing early, and
`clocksThatAreAllAheadFromTheStartEndNoGrantEarly` passes. The late half stays open. Ten hours of outage that end with the clocks
nine hours behind leave every node in the same state as one hour of outage. Only holding every grant that has an end after
each whole reboot would close it.

## Narrowed by the hosts' clocks
After an outage that no node measured, ends are held by the hosts' clocks if most sampled hosts are over a minute ahead of
the nodes. `OneWrongClockTest.hostsShowAnOutageThatTheNodesClocksHide` shows it, and it was not tried on running programs. The
bug stays open where the hosts are behind too. [One time decides](../one-time-decides.md) has the options.
