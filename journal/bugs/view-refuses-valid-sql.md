# Open: some valid SQL fails on a protected table's name

## Who found it
The manual of release 0.3.0 admits it. A model wrote that.

## How it showed
`GROUP BY` on the primary key alone, `ON CONFLICT ON CONSTRAINT`, and `MERGE` before PostgreSQL 17 fail. The error names
the remedy.

## Cause
The name is a view's, which has no keys or constraints.

## Fix
None was kept. The [trials of leaving the table its name](../tables-own-name.md) still sent an unqualified name to a
view, and made qualified ones depend on every grant. The library would otherwise have to rewrite SQL, which was not
tried.

## Test
`OpenBugsIT.aQueryMayGroupByThePrimaryKey` is expected to fail.
