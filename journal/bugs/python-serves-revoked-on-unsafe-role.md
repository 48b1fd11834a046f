# H25, M6 and M19: an unsafe set-up is not noticed

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
Python returned revoked rows from a view or a materialized view of the stored table, and as a superuser. Java did so for
up to 30 s after such a view was made.

## Cause
The check was a query in Java, whose answer was kept for 30 s.

## Fix
The check is in `protect.sql`, and runs after each checked statement on the relations that the transaction has locked. A
`CALL` without tickets in Java has [a fix of its own](call-reads-new-exposure.md), and Python checks every statement.
See [the design](../declared-tables.md).

## Test
`SetUpIT.aRunningServiceReadsNoRowThroughWhatWasJustMade`, and `test_an_unsafe_set_up_is_refused` in Python. It failed
on 0.3.0, and passes now. Its script then exited with 0.

## Cost
Each statement reads `pg_locks`, and a Python query has one more step. Neither was timed.
