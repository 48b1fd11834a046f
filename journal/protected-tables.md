# Making an unchecked query fail

## The problem
Release 0.1.0 checked rows in `GuardedTable` and told users to run no other query. On a host that had been fenced, 8 s after a
revoke, `fetch` still returned the row, `map` ran on it, the cache kept it, and a plain `SELECT` in the component's role read it.
Nothing checked the grant of the app that was reading, and a transaction that `guard.run` had touched committed whenever it liked.

## The options
These were weighed on paper, and only the last was built.

| option | why not |
| --- | --- |
| A table of epochs in the database, and a policy that filters by it | A snapshot sees old epochs, and the copy needs a lease of its own. |
| A policy that hides every row unless a setting is on | A stray query gets an empty result, which looks like "no allergies". |
| No `SELECT` privilege, and a function or second role for checked reads | An ORM's SQL could not run at all, and a role that is switched outlives the statement behind a pooler. |
| A policy that raises an error unless the table is admitted for this transaction | Chosen. |

The policy's function is declared immutable, so that the planner runs it. A query that matches no row then fails too, and an admitted
query has no condition left to keep it from its indexes. The catch is the plan cache: an admitted plan would serve a later plain statement.
PostgreSQL plans again when the search path differs, so admitting also changes the path.

The client finds table names with a small tokenizer, not a parser. That is safe only because it fails closed: a table that it
overlooks is not admitted, and the server refuses the statement.

## What that reasoning missed
Admission is for a table, not for one use of it. Once a statement names `notes` and shows its tickets, any other route to `notes` in the
same statement was admitted too.

| route | found by | now |
| --- | --- | --- |
| `n.* FROM`, which hid a second use; window functions | the first tests on a real server | The tokenizer sees both. |
| A function or trigger that queries the table | reading the policy again while writing its limits down | The policy refuses when its call stack shows a nested statement. |
| A view, or a SQL function that the planner inlines | the same | They leave no trace on the stack. The client lists them from the catalog, and refuses them beside a protected table. |

The last list is up to 30 s old, so a view made by someone else in that time is missed.

## The reader's grant
A row keeps the tickets that it came under, and many apps read it. Storing each reader's ticket on the row would make one app's revoke
kill it for all. So a read takes the reader's ticket as an argument, or from the effect that it runs in. A revoked row is left out in
silence, as if it had been purged. A revoked reader gets an error, also in mid-scan, so that a short result is never taken for a whole one.
