# A repeated grant call is answered wrongly

## Who found it

An independent tester, a model, left both as leads.

## How it showed

A keyed grant that had got 409 for an epoch that had not come got 200 when it was repeated later, although its end was
never set. A keyed batch whose patients had grown was told to split itself, as if it had done nothing.

## Cause

A key said only that its call had been seen, and the leader looked up only revokes' keys before it weighed a request.

## Fix

The key's row lists the items that came early, and they stay refused. Forgetting the key would have let a late copy
grant after a revoke. The batch is still too heavy to answer, and its refusal says that it has taken effect.

## Test

`WeightsTest.aRepeatedGrantWhoseRowsHaveGrownIsNotCalledUndone` failed before the fix.
`RepeatedCallsTest.aRefusedGrantIsNotCalledDoneWhenItIsRepeated` was not run without it, but found that the first
version answered 503.
