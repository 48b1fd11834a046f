# The test kit left the write gate on for later tests

## Who found it
A tester, a model, who used release 0.4.0.

## How it showed
After a test that had opened a guard, later tests in the same JVM had their writes refused.

## Cause
The gate outlives its guard on purpose, as the data in a component's memory does.

## Fix
`GateLifetime` turns the gate off when the last `TestCluster` is closed, if it was off before the first and no guard is
open. `Guard.close` does not, since a service's shutdown would then write unchecked.

## Test
`OpeningIT.testKitTakesTheGateAwayWithItsLastCluster` failed without the fix.
