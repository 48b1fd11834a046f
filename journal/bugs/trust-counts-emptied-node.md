# O3: `node trust` counts a node that has lost its data

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

After a power cut one node was gone, one had set its damaged data aside, and the third had lagged. The status showed
only a power cut, `node trust` started the log, and an accepted revoke was lost.

## Cause

The majority for trust counted every node that answered.

## Fix

It counts only nodes that have their data, and the status names the others. A node that starts empty keeps a marker
until it has caught up. The first version also left out a node that was catching up after the trust, whose mark is ahead
of its disk. The seeded `StartupRecoveryTest` found that the others then waited for ever.

## Test

Two tests in `RecoveryQuorumTest`, which were not run without the fix. The tester's script now exits with 0. Its first
run after the fix did not get as far as its check: the damaged node waited for a snapshot and answered nobody. It now
serves its status meanwhile (`DamagedDiskIT`).

## Cost

In that case the log now stays down until the absent node returns, or is restored.
