# T31: backfill reports done with rows left

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
Rows with empty tickets, and those of an inheriting table, were passed over with exit status 0.

## Cause
`NOT NULL` was taken as done, and only partitions were followed.

## Fix
A row is done once it has a ticket. All children are filled, and `--finish` checks for empty tickets under its lock.

## Test
`BackfillIT.rowsWithEmptyTicketsOrInAnInheritingTableAreNotTakenAsDone`. It failed on 0.3.0, and passes now. The
finder's script now holds.
