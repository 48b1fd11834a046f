# D5, open: the dump of one table has no rows

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
`pg_dump -t t` succeeds with no rows. `pg_get_serial_sequence` and `getPrimaryKeys` find nothing.

## Cause
The name is a view's, and the rows are in `t_stored`.

## Fix
None was kept. [Three trials](../tables-own-name.md) each mended a part and broke something else, and show why the dump
cannot be made to fail. The view now has a comment, so a dump that holds the schema says that it has no rows and where
they are. It still exits with 0. A guarded connection's `getPrimaryKeys` and its like now answer from the stored table.
The SQL that needs a table and not a view stays refused for the same reason.

## Test
`OpenBugsIT.aDumpOfOneTableHasItsRows` and `aQueryMayGroupByThePrimaryKey` are expected to fail.

## Why no fix is left
There have now been five trials. The dump of one view asks the server nothing that a whole dump does not, so it cannot be made to fail alone. It has rows only if the table keeps its name. Each such trial gave
revoked rows to an unchecked reader, or put a qualified statement under every patient's ticket, and moved the empty or failing dump to `t_stored`. Giving the view a new name would break every application's SQL.
