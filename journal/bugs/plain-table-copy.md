# D3 and M21: a copy in a table without tickets outlives the revoke

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A second statement, a trigger or a migration copied a row to a plain table, where it was read after the receipt.

## Cause
Only a copy within one statement was refused, and a trigger's was allowed.

## Fix
A commit under tickets fails if it wrote a table that is neither protected nor declared. A deleted row that a trigger is
handed gives the transaction its tickets. A migration that read protected rows is held to the same rule. See [the
design](../declared-tables.md).

## Test
`CopiesIT.aSecondStatementCannotCopyARowToAnUndeclaredTable` and `norCanATriggerEvenADeferredOne`, and a test in
Python's `tables.py`. It failed on 0.3.0, and passes now. The finder's script, rerun, exits with 0.

## Cost
Each commit reads `pg_locks` once, which was not timed. Every database needs `protect.sql` and its declarations.
