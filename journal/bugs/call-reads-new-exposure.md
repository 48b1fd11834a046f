# M19, the rest: bare SQL reads a new materialized view

## Who found it
The author of the earlier fixes to protected tables, a model, while listing what those left open.

## How it showed
With no ticket, a `CALL` read a revoked row through a materialized view that had been made in the last 30 s.

## Cause
A call may commit, so it runs outside a check if the list of unsafe tables is empty, and that list could be 30 s old.
The same held for a string of several statements. A call or a string that committed, and a transaction that was begun in
SQL, were not checked even with a known fault.

## Fix
Such SQL reads the list anew. If it ends its own transaction while any table is unsafe, it is refused. If it leaves a
transaction open, the locks are checked as after any other statement.

## Test
`EscapesIT.aCallReadsNoRowThroughAViewThatWasJustMade`. It was an expected failure before the fix, and passes now.
`norDoesOtherSqlThatRunsOutsideACheck` has five more forms, and was not run without the fix.

## Cost
A call or a string of several statements reads the catalog first, if it is in auto-commit mode and has no ticket. That
was not timed.
