# One fast clock revoked the grants of held withdrawals

## Who found it

A tester, a model, on the unchanged programs of 0.5.0.

## How it showed

A follower's clock was 25 hours ahead. A `(withdrawn)` hold became a revoke within a minute, so the replacement found
its tickets dead.

## Cause

Every node's API swept those holds by its own wall clock.

## Fix

The leader does it, by the time that has passed both before and after any jump. The day is counted from the late edge of
the hold's acceptance, which a withdrawal now stores. The early edge alone would let a clock that was behind at that
moment shorten the day. A hold that is dated far ahead would then never end, so a leader also ends those that it has
watched for 30 hours on its boot clock.

## Test

`WrongClocksTest`.

## Cost

A withdrawal's row is about 10 bytes larger. Its revoke can be late while the clocks disagree.
