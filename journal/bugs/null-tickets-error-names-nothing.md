# D8, in part: a row without tickets fails with an internal error

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A write failed with "RAISE statement option cannot be null".

## Cause
Null tickets reached the report's `RAISE`.

## Fix
The trigger refuses them by name. The observing mode still does not name such statements, since nothing tells it
which tables will be protected. No fix of that was tried, and `OpenBugsIT` has a test that is expected to fail.

## Test
`RowTicketsIT.aRowWithoutTicketsIsRefusedByName`. It failed on 0.3.0, and passes now.
