# T32: an advisory lock is taken twice

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A function that locked and read a protected table held its lock twice.

## Cause
A statement without tickets was tried bare, and again under the check if it used a protected table.

## Fix
Only a `CALL` or a `DO` is still tried bare, since it may commit, and it is not repeated if the session holds such a
lock. See [the design](../declared-tables.md).

## Test
`DriverIT.aFunctionTakesItsAdvisoryLockOnce`. It failed on 0.3.0, and passes now. The finder's script now holds.

## Cost
A statement without tickets takes four round trips in auto-commit mode, where it took one.
