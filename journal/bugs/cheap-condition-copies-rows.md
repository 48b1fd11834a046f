# D4, in part: a cheap function copies the rows that it rejects

## Who found it
A reader of the code and the manual of release 0.3.0, a model. It was read, and not run.

## How it showed
A function with a cost under 50 could write a row to a plain table and then reject it.

## Cause
A statement counted as reading only if a row passed its conditions.

## Fix
Any scanned row counts. `setval` and calls to other servers are still open: only a refusal of every role that may make
them would close that, and it was not built.

## Test
`CopiesIT.aCheapConditionCannotCopyTheRowsThatItRejects`. It failed on 0.3.0, and passes now.
