# A query that had often run failed once after a migration

## Who found it

`GeneratedStatementsIT`, which was then eased to allow it.

## How it showed

After a column was added, a prepared `SELECT *` in auto-commit mode failed with `0A000`.

## Cause

The driver repeats such a statement only if no transaction is open, and the check opens one.

## Fix

The statement runs once more in a new transaction of our own, if the server's routine `RevalidateCachedQuery` raised the
error. That is the driver's own test, and comes before the statement has done anything.

## Test

`MigrationsIT.aStatementThatHasOftenRunOutlastsANewColumn`, which also counts that an update ran once each time.
`GeneratedStatementsIT` no longer excuses the error in auto-commit mode.

## Cost

None is known.
