# Fixed: a delayed statement could hide a store's restore

## Who found it
Two reviewers, both models, by reading.

## How it showed
The log kept one mark for a store, and a purger asks its database whether that has been restored since the mark.

At first only the statement that went furthest set it. A clean statement through an earlier position then kept no mark, so a restore to before its sweep left
"erased" standing. So a clean statement came to set the mark too. That opened a narrower case. A clean statement that was delayed past a later one with exceptions
put its older mark in that one's place. A restore to between the two marks was then not noticed. It needs two purgers of one store.

## Cause
Two statements stand at a time, the latest and the last clean one. Either may be of the later sweep, and the log cannot order marks, since they are opaque to it.

## Fix
Each of the two keeps its own mark. `GET /v1/stores/NAME` gives both as `marks`, and the purger resets the store if it has been restored since either.

The earlier clean statements need no marks of their own. If the store has not been restored since the last clean one, it holds nothing through that one's position,
and so nothing through theirs. A restore can at worst leave an earlier one's date standing, and only if it fell between two purgers' overlapping sweeps.

## Test
`ErasureIT.aDelayedStatementHidesNoRestoreToBeforeALaterSweep`. `aCleanStatementKeepsItsMarkEvenIfAnotherHasGoneFurther` has the other order.

## Cost
One more text for each store, and up to two more queries in a sweep.
