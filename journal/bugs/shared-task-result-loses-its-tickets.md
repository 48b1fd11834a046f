# Open in part: the result of another work's task has no tickets

## Who found it
A model tester, who tried the fixes of this round.

## How it showed
One request kept the future of its `supplyAsync` in a field. Another took the result with `join` or `applyToEither`, and let it
out after the receipt.

## Cause
Only `complete` and the stages that `Stage` knows pass tickets on.

## Fix
`Stage` knows the stages of two alternatives too. `join`, and a stage that is added once the future is done, are open. The
maker's tickets are at hand in `Stage.Made`, so the fix is short. It was weighed and not built: a future that is made once and kept,
such as a table of rates, would then stop every later request for good once its first reader was revoked.

## Test
The tester's script alone covers it. Its case `either` now holds, and `join` does not.

## Cost
None that was measured.
