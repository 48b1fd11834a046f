# A Python notice handler was given a revoked row's value

## Who found it

A model tester, on the running programs of 0.5.0.

## How it showed

A function in a query raised a warning that quoted its argument. The worker's handler got Bob's value six seconds after
his receipt.

## Cause

A statement's first run meets the revoked rows, and is taken back. psycopg hands each notice to every handler as it
arrives.

## Fix

While a step runs, the package is the connection's only handler. It passes on the notices of the run that stands, once
it does. That also keeps the reports of tickets from the program's log.

## Test

`test_no_notice_tells_of_a_revoked_row` in `tables.py`.

## Cost

Notices come after the statement, and not at all if it fails. The package uses psycopg's private list of handlers.
