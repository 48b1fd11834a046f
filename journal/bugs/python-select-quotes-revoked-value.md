# T15: Python quotes a revoked value

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A revoked row with a date that psycopg cannot load failed each `select`, in words that quoted it.

## Cause
Rows are loaded as they arrive, before the run is approved.

## Fix
That failure is reported as the run's own, with no value, so the row is hidden and the query runs again.

## Test
`test_a_value_that_cannot_be_loaded_is_not_quoted`. It failed on 0.3.0, and passes now. The finder's script now holds.
