# T27: Python reports a committed row as failed

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A connection that was lost just after the commit gave the error of a rollback.

## Cause
psycopg ends its block with a second `COMMIT`.

## Fix
Its failure is ignored once the commit is confirmed.

## Test
`test_a_confirmed_commit_returns_though_the_connection_is_then_lost`. It failed on 0.3.0, and passes now. The finder's
script now holds.
