# A refused `COPY` had already deleted its rows

## Who found it

A model that audited the journal, and then a tester, a model, who showed it.

## How it showed

Under a ticket, Python refused `COPY (DELETE ... RETURNING) TO STDOUT`. The job did as the error said and used
`execute()`, got no rows, and committed the first deletion. All five jobs were lost in ten transactions of ten.

## Cause

The refusal goes by the server's answer, so the statement has run by then. psycopg sends a cancel as the block ends,
which comes too late for a short statement, and the transaction stayed able to commit.

## Fix

After the refusal the module has the server raise an error, so the transaction has failed there. The server stays the
one owner of whether it can commit, and a program's own savepoint takes the refusal back as it does any error.

Two other ways were weighed. Reading the direction from the text would refuse before the statement runs, but needs a
parser for comments, quotes and nested queries. A savepoint around each `copy()` would let the remedy work in the same
transaction, but costs every `COPY FROM` two round trips and a subtransaction.

The module's other refusals, of `setval` and of `stream()`, come before the statement is sent. A refused `write` already
kept its transaction from committing.

## Test

`test_what_a_refused_copy_has_changed_is_not_committed` in `clients/python/tests/tables.py`, which `PythonIT` runs with
and without gevent.

## Cost

A program that caught this refusal and went on in the same transaction must begin another.

## What is left

The refusals of the Java driver's wrapper were not searched for the same mistake.
