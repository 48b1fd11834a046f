# Open: busy callers slow the others down

## Who found it
A stress test by a model. With five tokens at their limits, a sixth was never refused, but waited [many times as long](../callers-shares.md) as it did alone.

## Cause
Small requests entered the log in the order of their arrival, up to a fixed count, so one revoke waited behind all that a flood had open. [The trace](../a-modest-caller.md) shows that.

## What is fixed
Floods now wait outside the log, [behind a window](../a-window-that-follows-the-commit.md) that a caller with little in flight passes.
The first aim, twice the time alone, cannot be met while a batch is applied whole. The aim is now that such a caller is never refused, and waits 250 ms at most.
It is not refused, but the one run with real processes took 103 ms at the median and 288 at worst, so the bug stays open.

## Test
`ModestCallerTest.itsRevokeIsAcceptedSoonBesideFloods` checks the wait on a clock that the test moves, for a quick and for a slow node. `BusyCallersIT` prints real times. `itWaitsBehindFewOfAnothersSingleRevokes` is still the expected failure.

## Cost
One token's requests of different kinds can overtake each other while they queue. In an overload a request is refused after a second, and no longer at once.
