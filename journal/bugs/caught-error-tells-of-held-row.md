# An error that a function caught told of a held row

## Who found it
An independent tester, a model, before release 0.5.0.

## How it showed
After a hold's receipt, a function that caught a failed cast returned the error's text, with the held value in it.

## Cause
A run fails for a held row that it used, or that it scanned before it failed. The function swallowed the failure, so the
row seemed only to have been scanned past.

## Fix
A scanned row now counts whenever a function read a protected table, or a scan's condition calls something volatile. The
rest of the kind was a revoked row. A large scan reports only the rows that meet their conditions, and a function that
first ran after that choice could catch the error of a row that was never reported. Such a run is now repeated with
every row reported.

## Test
`HeldRowsIT` has all three.

## Cost
One hold fails a function that scans the whole table. Any other statement that scans past a held row is planned once
more.
