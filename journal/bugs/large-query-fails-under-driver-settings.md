# T34: a large query fails under some settings

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
It failed with `prepareThreshold=-1`, and a large update with `quote_all_identifiers`.

## Cause
The driver described the library's own statements before the rollback among them ran. The plan's quoted names were not
recognised.

## Fix
Those statements are not described first, and names may be quoted.

## Test
`DriverIT.largeStatementsWorkUnderOtherSettings`. It failed on 0.3.0, and passes now. The finder's script now holds.
