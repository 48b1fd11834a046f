# An older hold hid a hold from the gap

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

A patient and an app each had a hold in the backup. In the gap, the one was replaced and the other became a bar.
`recover apply` placed nothing, so both were free once the operator had closed the old holds again.

## Cause

The command skipped whatever any open hold covered.

## Fix

Whatever a table shows as held gets a hold of the recovery's case. The tester proposed comparing the cell's turns. That
misses a second hold that is placed before the first is lifted, since the cell then does not change, and the test uses
that order.

This had two consequences, which reading showed. The recovered log's own table lies beside the lost one and passed for
evidence, so it would have doubled every hold. It is now passed over. A held patient with very many grants would have
met the limit of holds, and is now held as a whole.

## Test

`GapEvidenceIT`. It was not run without the fix. The tester's script holds.

## Cost, and what is left

A hold that did not change in the gap gets a second one, and the operator must lift both. That includes a connector's
hold, whose twin nothing ends by itself. The order of the evidence still matters in one safe way: if a table that shows
a hold comes together with a later one that shows its lift, nothing is held, but if they come in two runs, the hold is
placed.
