# A unit's revoke damaged a shared gzip stream over a sink

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
A unit of work was revoked during one write to a gzip stream over a `GuardedFile`. The file, with 50 confirmed records
of another patient, failed `gzip -t`.

## Cause
The gate had admitted the write at the top and held a permit for it. The sink asked for a new one for each chunk.

## Fix
Both sinks pass a write that the gate is already holding (`Layers.isHeld`).

## Test
`ChainedStreamsIT.unitThatIsRevokedDuringItsWriteDamagesNothing`, which forces the revoke between the two. The tester's
script showed the bug, and exited with 0 after the fix. These tests were not seen to fail without it, since that run
hung in the deadlock of gzip-flush-deadlocks.
