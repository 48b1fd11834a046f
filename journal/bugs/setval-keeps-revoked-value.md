# D4: a revoked value outlasts the rollback of a first run

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
`SELECT setval('s', value) FROM t` left a revoked row's value in the sequence. A call of `dblink` could send it to
another server.

## Cause
A first run meets revoked rows, and is taken back by a rollback, which undoes neither call.

## Fix
Before a statement's first protected row, the server follows the names in its text through functions, views and the
triggers of what it writes. If they lead to `setval`, to a volatile function of `dblink`, `http`, `pg_net` or
`pg_background`, or to a volatile one in an untrusted language, the statement is refused. Only the first two were run.
Refusing every role that may update a sequence would have closed every `GRANT ALL`. Hiding rows until they are approved
would have sent a wrong total first.

The search cannot follow a name that is put together at run time, an operator, SQL's own `PREPARE`, or a trigger that
only a foreign key's action fires. [A later fix](hidden-call-keeps-revoked-value.md) follows most of those.

The first version printed each view's SQL, which locks its tables. A view of the same name in another schema then passed
for one that was read, as Python's tests showed. It now reads the parsed form.

## Test
`EscapesIT.noRevokedValueStaysInASequence`. It was an expected failure before the fix, and passes now.
`noRouteTakesARevokedValuePastARollback` has seven more routes, and was not run without the fix.

## Cost
The search took 0.1 ms for a short query on a busy machine, and is made once for each text. `setval` of a table's
`max(id)` now takes two statements.
