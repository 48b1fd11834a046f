# The status shows no trouble for a node that is not ready

## Who found it

A tester, a model, once.

## How it showed

A follower answered `/readyz` with 503, and `fenceline status` listed it as a sound follower.

## Cause

The status had only what the replicated log knows: the gate, the clock and the disk. Readiness also needs a leader, and
that the node has applied its entries.

## Fix

A node whose check of readiness fails, for any reason, says so in its probes' warnings. It was not made a reason to pass the
node over for the lead, since no node is ready during an election.

## Test

`StalledFollowerIT.theStatusNamesAFollowerThatIsNotReadyForAnyReason`.
