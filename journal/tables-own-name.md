# Leaving a protected table its name

## The problem
`protect` renames a table and gives its name to a view. So `pg_dump -t t` succeeds with no rows, some valid SQL fails,
and a migration's changes are published under the wrong name.

## The trial
A patched `protect.sql` left the table its name, put the view in a schema of its own, and had `begin_statement` put that
schema first on the search path. Both versions were given 200,000 rows of different grants on PostgreSQL 15, and driven
from `psql`. Each time is from one run on a busy machine. The Java tests were not run on the patch.

| | renamed | own name |
| --- | --- | --- |
| rows in the owner's `pg_dump -t t` | **0** | 200,000 |
| the owner's `pg_get_serial_sequence` | **null** | right |
| the owner's unchecked `SELECT` from `t` | refused | **gives any row, revoked or not** |
| `lower(email) = 'u7'` on `t`, indexed | 9 ms, 1 ticket | 5 ms, 1 ticket |
| the same on `public.t` | 8 ms, 1 ticket | **1,115 ms, about 200,000 tickets** |
| a component's `GROUP BY` on the key | fails | fails |
| a component's `pg_get_serial_sequence` | null | null |
| `current_schema()` in a statement | `public` | **the views' schema** |
| what names `t_stored`, as 0.3.0's manual advises | works | **fails** |

A report that connects as the owner would read revoked rows in silence. Forcing row security closes that, and then the
owner's whole `pg_dump` fails, as the trial also showed. A qualified name, as Hibernate's `default_schema` gives, meets
the policy, which reports every row before the condition sees it. Such a query depends on every grant, so a transaction
that goes on to write passes the limit of 16,384 tickets. Tables that 0.3.0 renamed would keep the bug as well.

## Making the dump fail
The server logged every statement of `pg_dump -s`, with `-t t` and without. Apart from lists of OIDs, the first sent
only two that the second did not: `RESET search_path`, and the look-up of the name in `pg_class`, which is fully
qualified. So no code of ours runs, and whatever failed the one dump would fail whole dumps too. The look-up itself
fails only if nothing has the name in the table's schema, and then every qualified query fails with it.

## A second trial: the planner refuses the owner
The first trial's leak can be closed without forcing row security. The planner already runs a function of ours for each
scan, and `pg_dump` reads by `COPY`, which plans nothing. So that function refused every unchecked scan. This ran on
200,000 rows of different grants on PostgreSQL 15, from `psql`, once each.

| | renamed | own name, with the planner's check |
| --- | --- | --- |
| rows in the owner's `pg_dump -t t`, with `--inserts` too | **0** | 200,000 |
| the owner's unchecked `SELECT` from `t` | refused | refused |
| the owner's `COPY t TO` | refused | **gives every row** |
| `id = 7` on `public.t` | 5 ms, 1 ticket | 6 ms, 1 ticket |
| an indexed `lower(email) =` there | 5 ms, 1 ticket | **1,018 ms, 200,000 tickets** |
| an indexed `=` on an enum | 5 ms, 1 ticket | **1,186 ms, 200,000 tickets** |
| an indexed `=` on a `numeric` | 7 ms, 1 ticket | **742 ms, 200,000 tickets** |
| an indexed `LIKE` of a prefix | 7 ms, 1 ticket | **1,229 ms, 200,000 tickets** |
| `pg_dump -t t_stored`, which 0.3.0's warning advises | works | **fails** |
| the same, with a view of that name for 0.3.0's SQL | | **succeeds with no rows** |

So the leak by `SELECT` goes, but a qualified name still meets the policy before any condition that is not leakproof,
and even a status column is such a one. Those queries would come under every patient's ticket. Only one relation can
hold the rows, and 0.3.0's programs use both names: a view called `t_stored` moves the empty dump there, and takes no
index and no publication.

## A third trial: hiding the name from the dump
`pg_dump -t t` takes the first `t` on its role's search path. With a composite type of that name ahead of the view, it
failed with "no matching tables were found". But `-t public.t` still succeeded with no rows, and every role that makes
dumps would need a search path on which its own `t` is no table. In `pg_dump`'s source, `-t` selects exactly the
relations that match, and a view's data is always skipped, even as an extension's table. Only an owned sequence is drawn
in with it, and a whole dump has that too.

A dump that failed with the remedy would be no loss, but all that the dump of one view asks of the server, a whole dump
asks too. Only the second trial makes it whole, and that takes indexed queries from 5 ms to 1 s. So it can be tried
again once a policy no longer has to report each row that it scans.

## A fourth trial: a view that whole dumps skip
A view could be made to fail its own dump if whole dumps never asked about it, and they skip an extension's members. On
PostgreSQL 15 the whole dump did then leave the view out. But so did `pg_dump -t t`, which exited with 0.

A view's column can own the sequence. `pg_get_serial_sequence('t', 'id')` then gave the right answer, and the dump still
had no rows. The same call on `t_stored`, which the manual advises, gave null, so that only moves the silent fault.

## A fifth trial: a policy that the planner leaves out
The [short paths](short-paths.md) met the condition that the third trial set, since their policy folds to `true` before
any index is chosen. So the table kept its name again, with that policy, and with the view in a schema that came first on
the search path. This ran on 200,000 rows of different grants on PostgreSQL 15, from psycopg. Each condition is an
indexed `lower(email) =`, and each time is that of a second run.

| | own name, with a short path |
| --- | --- |
| rows in the owner's `pg_dump -t t` | 200,000 |
| a short query of `public.t` | 0.7 ms, where the second trial took 1,018 |
| a sum over `t` | 0.7 ms, 1 ticket |
| a sum over `public.t` | **691 ms, about 200,000 tickets** |
| an update of one row of `public.t` | **716 ms, about 200,000 tickets** |
| a component's `CREATE TABLE x` | **fails,** as it goes to the views' schema |
| an unchecked query of a view that the owner made later on `t` | **gives any row** |
| `pg_dump -t t_stored` | fails |

So half of the obstacle is gone. A statement that needs reports still meets the policy first. PostgreSQL gives every
policy that is left in a plan a lower security level than any condition, even one that names no column, so no wording of
the policy helps. Those statements would need their qualified names rewritten, within functions too. The owner's later
view is safe today, and would need the second trial's hook. Last, the rows can have only one name. The manual of 0.4.0
gives `t_stored` to indexes, triggers, `TRUNCATE` and publications, and renaming a published table stops its subscribers.

## A trace of `ENABLE ROW LEVEL SECURITY`
On `t_stored` that command only makes a new version of the table's row in `pg_class`, as a repeated `GRANT` does too.
So an event trigger was built, which dropped the table's pass when it saw the command. It worked. But only a superuser
can create one, and it is in every whole dump, so the owner's restore then failed with "permission denied to create event
trigger". A restore is worth more than this command, whose table has no policy to enforce. The bug stays open.

## The choice
The table stays renamed, since each trial left a silent fault and broke working programs. The view
has a comment that says where its rows are, which a dump with the schema includes. The bug stays open.
