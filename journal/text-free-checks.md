# Checks that read no text

## The problem
[Protected tables](protected-tables.md) ask the server which rows a statement met. Four things were still decided from
text, or missed:

1. `verify()` searched the bodies of definer functions for a stored table's name. `'results' || '_stored'` got past it,
   Python never ran it, and a new function had up to 30 s before the next look.
2. A large statement loses its early filter if its plan names no volatile function.
3. A run that is rolled back keeps its `setval` and its session's advisory locks.
4. `pg_dump -t results` dumps no rows, and succeeds.

## Definer functions
Only the chosen option was built. The others were judged from PostgreSQL's source.

| option | why not |
| --- | --- |
| Force row security on the owner | It binds no superuser, and the owner's `pg_dump` fails. |
| Have `verify()` refuse every definer function whose owner no policy binds | One audit trigger would close every table. |
| Accept those that `pg_depend` shows harmless | It records no call of a built-in, such as `query_to_xml`. |
| Count the function's calls with `track_functions` | An audit trigger looks the same as a read. |
| Count the rows that the table gave and that the filter saw | Index-only and TID scans are not counted alike. |
| **Have the planner call a check for each scan of the table** | This was chosen. |

The planner folds the constant parts of a table's extended statistics whenever it plans a scan of that table
(`get_relation_statistics` in `plancat.c`). So a statistics object with an immutable function in it is a hook that
applies to every role. The function refuses if the current user is not the session's own, and no policy binds it. A plan
for a table with row security is made again when the user changes, so a cached one does not get past. This holds for any
client at once, and a function that reads no protected table is left alone.

It has three costs:

- The hook cannot tell the view's scan from a direct one. So an owner's definer function that reads the view is now
  refused, as it was in 0.2.0, where it had been answered rightly. A marker in the view could have vouched for one scan,
  but `max()` is planned twice, and one statement can name both the view and the table.
- A foreign key's check also runs as the owner. Within a trigger, the hook therefore refuses only if the call stack
  names a definer function of the current user. A name that matches by accident refuses too much.
- PostgreSQL does not document this folding. `OwnersIT` checks it on 15 and on the newest release.

## Volatile functions
The names are still matched, since nothing better was found.

| option | why not |
| --- | --- |
| Ask whether the planner inlines the statement as a `WITH` query | It says nothing of a write. |
| Always report every scanned row of a write | A write that scans a million rows of different grants would be refused. |
| Have the server print its plan tree, which has the functions' OIDs | That goes to the server's log, with the constants. |
| Check afterwards that nothing had an effect | No catalog shows a custom setting or a pending notification. |

The last option was built for the effect that a catalog does show. If a run without the early filter read no row and
still wrote a table without tickets, it is taken back and made again with that filter, whatever its plan said.

Its test found a worse fault. The early filter had been wrapped in `NULLIF`, for the sake of the planner's estimates,
and `NULLIF` costs as much as one operator. So a condition of a single call came first, and saw revoked rows:
`'x' ~ pattern` failed on one, and `pg_try_advisory_lock(id)` locked one. Every condition in the tests had two calls or
more. A `CASE` costs nothing, and replaces it. An unindexed `value = ?` now pays for the early filter like any other
condition.

One hole is left. A function with a declared cost under 50 can copy live rows to a table without tickets from within a
condition, if that condition then passes no row.

## Advisory locks and setval
Looking at `pg_locks` before every statement would take all of the server's lock partitions for each point read. So the
library looks only when a run is about to be taken back, which costs that rerun a round trip. If the session holds locks,
the run is repeated exactly. Any lock whose count has grown is the statement's: both runs' shares are released, and the
statement is refused. This also ends a fault that needed no revoke, in which a rerun took a live row's lock twice.

A cancelled run, or one that picks its keys at random, can still leave a lock. Counting a lock means unlocking it while
the transaction holds it, so a cancel within those microseconds would cost the session that lock.

`setval` was left open, and [is now refused by name](bugs/setval-keeps-revoked-value.md).

| option | why not |
| --- | --- |
| Have `verify()` refuse `UPDATE` on a sequence | Every `GRANT ALL` gives it, and so does owning the tables, as with Flyway's default user. |
| Revoke `setval` from `PUBLIC` | An owner's restore needs it. |
| Make the first run read-only | A function that catches errors would lose its write in silence. |
| Put the old value back | Nothing knows it, and other sessions have drawn from the new one. |

## Dumping one table
`pg_dump` selects the relations whose names match, and nothing that they depend on (`selectDumpableTable`). It dumps no
data for a view (`makeTableDataInfo`), and neither locks nor reads one. Its look-up of the names is fully qualified, so
no function of ours can run there. A view whose definition could not be printed would fail whole dumps too. A
partitioned table or a foreign table under the old name would be skipped in the same way. So the dump stays silent. Its
restore into an empty database fails, with `relation "public.t_stored" does not exist`.

## Cost and checks
`TableBench` ran on d391297e and on the new code in turn, twice each, on ten cores of a machine with a load of 25 to 38.
The plain table's own times varied up to twofold, so only the scan without an index differs clearly.

| median ms | before | after |
| --- | --- | --- |
| point read | 1.20, 1.04 | 1.38, 0.59 |
| a patient's 20 rows | 1.43, 1.35 | 1.43, 0.96 |
| 20 rows of 20 grants | 3.04, 2.82 | 2.65, 2.43 |
| one row, no index | 22, 15 | 36, 36 |
| 100,000 rows, streamed | 214, 181 | 205, 130 |
| 100,000 rows, at once | 147, 148 | 147, 117 |
| count of 200,000 | 371, 399 | 498, 284 |
| 1 insert | 3.53, 3.43 | 3.05, 1.50 |
| 10,000 inserts, batched | 458, 483 | 485, 300 |
| update of 10,000 rows | 409, 290 | 428, 265 |
| `putAll` of 10,000 | 279, 269 | 305, 199 |
| top 20, a third revoked | 852, 708 | 768, 651 |

The hook runs only when a statement is planned. In `pgbench`, a point read that is planned each time took 0.198, 0.175
and 0.160 ms with it, and 0.168, 0.133 and 0.153 ms without.

`GeneratedStatementsIT` found that the first check for unreported writes failed an upsert with `RETURNING` and a fetch
size, which scans nothing. With that mended, 100,800 statements (seeds 301 to 314, `STATEMENTS=2400`) gave no wrong
answer. Of the 43 forms, 35 were never refused. A superuser's definer function always was, and the other seven were
refused within two points of [their earlier shares](protected-tables.md#what-the-generated-test-and-a-review-found).

A new test also showed that an audit trigger on a partitioned table was refused as a copy, since a partition has an alias
of its own in the plan.

## What still reads text
Safety depends on these. None reads what the application wrote, except the first.

- The driver's parser splits a string into statements, each of which the server must then be able to plan.
- `Plan.callsNoneOf` matches the names of volatile functions. `EXPLAIN` leaves out some expressions, such as those in a
  list of `VALUES`. A call that it misses can set a setting, notify, or write in a stream's later batch, for a revoked
  row. Its write can also pass as a trigger's.
- `Plan.showsTickets` and `readsProtected` find `tickets` and our own functions in the plan's expressions. The protocol's
  origins of the columns and the server's count of uses must agree.
- `Plan.assignedConstants` and `soughtConstants` read constants from the plan. One that is missed keeps the old tickets.
- `protect.sql` reads the call stack, to find a use within a function, an immutable function, or a definer trigger.
- It builds its look-up of keys from the server's own text of each index.
- A result is known as a plan by its column's label, and a cursor as the driver's by its name.

Safety does not depend on these.

- `Execution.CONTROL` picks the statements that run without a savepoint. The server refuses any that uses a protected
  table.
- A hash of the text remembers which statements needed a check.
- `ViewLimits` reads an error's message to add a remedy, and `Redacted` reads its context for a parameter's number.
- `RemoteStatement` and the Python client split and fill in the library's own SQL. The starter reads no SQL.
