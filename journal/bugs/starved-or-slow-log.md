# K4 and K5, a limit: a starved or slow log stops the fleet

## Who found it

A reader of the journal and the manual of release 0.3.0, a model.

## How it showed

A log that was starved of processors had no leader. With commits of over 2 s, every host lost its lease.

## Cause

A lease must be confirmed by a majority after it was asked for, and lasts 3.5 s.

## Fix

None was tried. Some slowness always wins: if a majority takes longer than the bound to answer, no lease can be both safe
and of use. Renewing by heartbeats would take the disks out of that path, but not the network or the processors, and is a
new lease protocol.

In [the loop of cold starts](cold-start-stalls.md), at load averages of 80 to 175 on 32 cores, 35 of 40 elections gave a
lasting leader within 3.2 s. The time went into the replay after them.

A host that cannot confirm must refuse, so this is no bug, and `docs/log-nodes.md` states it.

## Test

`SlowLogTest.commitsThatTakeFourSecondsCostEveryLeaseUntilTheyAreQuickAgain`.
