# A plain server's slow write beat a later one

## Who found it
A model tester.

## How it showed
A permit was stored, and withdrawn by another request before its last hook. Its grant was then live for good. In a
second find, a withdrawal that lost a conflict left its hold.

## Cause
A write was timed at its last hook. A third version in the store said nothing of a failed write.

## Fix
If the provider no longer serves a write when its request succeeds, it counts from its first hook. A failed write that a
later one has overtaken is taken back.

## Test
`HapiServerIT.aWriteThatIsOvertakenBetweenItsHooksDoesNotWin` and `aWithdrawalThatLosesAConflictLeavesNoHold`. I ran
neither without the fix.

## What failed, and what is left
Always using the first hook's time would be wrong for a provider that is slow before it stores.

## Cost
One read of the provider for each write, which was not timed.
