# Mending a step back after a restart revives ended grants

## Who found it

A model tester, on three real nodes with no hosts.

## How it showed

All clocks stepped ten minutes back, and a grant was held at its true end. The nodes restarted, and the clocks were put
right. The hold was lifted, and lookups showed the grant live. It showed in 3 of 3 runs, before and after the last
change to doubts. Without the restart, the grant was revoked.

## Cause

By the code, the correction cancels the logged jump. But each node still allows for its reading at its start, which was
behind, so the end does not seem to have come, and the hold is lifted.

## Fix

None was tried, since it was found too late to be tested. The leader could lift a hold for an end only if that end has
not come by the latest time that it allows for.

## Test

`WrongClocksTest.anEndedGrantStaysStoppedIfTheClocksAreMendedAfterARestart` is the expected failure.

## Cost

None.

## Fixed since
Under [the rule of measured time](../measured-time.md), the bounds are absolute times that only rise, so no mending of the clocks
lowers them. `WrongClocksTest.anEndedGrantStaysStoppedIfTheClocksAreMendedAfterARestart` tests it.
