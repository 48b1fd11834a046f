# T28: a result counts revoked rows

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
`isLast()` and `isBeforeFirst()` answered for rows that were then skipped.

## Cause
They went to the driver.

## Fix
The result looks ahead to the next live row, and keeps showing the present one. If it has promised a row and all the
rest are revoked, `next()` fails.

## Test
`DriverIT.aResultCountsNoRowThatItSkips`. It failed on 0.3.0, and passes now. The finder's script now holds.
