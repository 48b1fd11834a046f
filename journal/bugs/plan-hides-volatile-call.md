# M20: a list of values hides a call

## Who found it
A reader of the code and the manual of release 0.3.0, a model. It was read, and not run.

## How it showed
`pg_notify` in a `VALUES` list of a large query sent a revoked row.

## Cause
A plan does not show that list, so the query passed as free of side effects.

## Fix
A plan with a list of values allows no shortcut.

## Test
`CopiesIT.aListOfValuesHidesNoCallFromTheCheckOfALargeQuery`. It failed on 0.3.0, and passes now.

## Cost
Such a query reports every row, and is not streamed.
