# A delay at one node, or of the log, moved a whole fleet at once

## Who found it
A reviewer, which was a model, by reading. The simulator confirmed it.

## How it showed
A site's node that trailed by 0.6 s lost all its hosts together. A log that stalled for 1.2 s had 105 of 120 hosts change feeders, and every host knock at its nodes.

## Cause
Each host judged by the same thresholds, and none asked whether another path could be better.

## Fix
Hosts [take turns, and stay while the log stands still](../leases-by-any-path.md#a-fleet-must-not-act-as-one), unless a lease is in danger.

## Test
`ParentsTest.aSitesHostsLeaveANodeThatTrailsOneAfterAnother` and `noHostLeavesItsFeederWhileTheLogStandsStill`, and `TallyTest.aCrowdThatIsRefusedItsLeasesIsStillSummarised`, fail without it.
`RedialTest.tenThousandHostsWhoseLeasesAreAllSlowTakeTurnsAtTheLog` counts the dials.

## Cost
Receipts rely on backups for up to 5 s longer while a node trails. A host of a large fleet whose feeders are slow gets its link to the log up to 50 ms later for each feeder. Up to 32 feeders it has an idle link already.
**Beyond that, the wait can outlast a lease** if all feeders get so slow that no lease is of use, as a reviewer pointed out. Those hosts used to knock at once. That is now part of the known issue `feeders-faults-cost-leases`.
