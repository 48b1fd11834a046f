# The right answer from a protected table

## The problem
Release 0.1.0 checked rows in `GuardedTable` and told users to run no other query; a plain `SELECT` read revoked rows. Release 0.2.0 added a
policy that failed every statement that the client had not admitted. The client found table names with a tokenizer, refused the forms
that it knew to mix rows, and dropped revoked rows from the result. Each review found more forms, and each repair added one.

The fault was that the server had used the revoked rows by then. Paging 1,000 rows by `Slice` with one revoked gave 10 of 999. `ROLLUP`,
a superuser's view and nine other forms returned revoked values. `ON CONFLICT DO NOTHING` lost a new row in a revoked one.

## The options
Four prototypes ran 51 statements against a plain table from which the revoked rows had been deleted. They were scripts, and are not in this repository.

| design | right / refused / wrong | `lower(email) = ?` in a million rows |
| --- | --- | --- |
| A policy hides listed tickets and reports the rest; the client reruns | 29 / 9 / 13 | 10 s |
| The database keeps a copy of the epochs | 33 / 4 / 14 | 5.9 s |
| Check row by row, for an allow-list of plan nodes | 9 / 34 / 8 | not timed |
| As the first, but in a view that takes the table's name | 34 / 17 / 0 | 0.66 ms |

The first three ran without the fourth's triggers, which would have closed many of their wrong cases. What separates them for good is this. Under
a policy that depends on the row, only leakproof conditions can use an index, and a superuser's view or function is not bound. A copy of the epochs makes every
receipt wait for the slowest open query. A view has neither fault, but it is not a table.

## The choice
The product has parts of three. The view has the table's name. The policy guards the stored table, for statements that need a real table and for
the rolling upgrade. The plan's allow-list only ever grants a shortcut, so a plan that is not understood costs time and not safety.

**The price is compatibility.** `MERGE` on 15 and 16, `ON CONFLICT ON CONSTRAINT`, `xmax`, and `GROUP BY` on a primary key worked in 0.2.0 and now must
name the stored table. Giving the table the name and the view the suffix would have kept those, but would have lost indexes in silence and left superusers' views
open. A loud error with a remedy seemed the lesser harm. A silent retry on the stored table was not built: by search path it would unbind
definer functions, and by editing the text it would bring the tokenizer back.

The prototype moved the table to another schema. That takes its sequences along, and so breaks `nextval('t_id_seq')`. Renaming it in place does not. For migrations,
`begin_migration` puts the table back for one transaction, and a deferred trigger protects it again, so that old scripts run as written.

## The prototype's holes
| hole | now |
| --- | --- |
| A condition with a side effect, or an error, saw a revoked row that was then never reported | A second filter, whose declared cost puts it first, reports each scanned row. A large statement drops it only if its plan names no volatile function, and gets it back after an error. Index conditions still come first, and run no code of the user's on a row. |
| `EXPLAIN ANALYZE` counted hidden rows | It is refused once the transaction has met one. |
| `ROLLBACK; INSERT ...` in one string committed unchecked | Under a ticket, each statement of such a string must be one that the server can `EXPLAIN`. `default_transaction_read_only` was not used, since it must be committed to the session, which a pooler shares. The driver's own command types call a second `INSERT` blank. |
| `DO NOTHING` waits for an insert that is then revoked, and returns 0 | Left, as it is right: the other commit was guarded, so it came before the receipt, while this statement was running. |

## Reports are not lineage
The prototype gave the work every reported ticket. A top ten over an unindexed column, or a hash join, would then make a response depend on the whole table.
So when a result has rows of several grants, the client asks for the plan. If it only scans, joins, sorts and limits, and shows each use's tickets,
each row has its own. That costs a round trip and a planning, which about doubles the time of a page.

A message for each row held 200 MB for 100,000 rows in the prototype. Reports now fill pages in a setting, which a caught error can roll back,
so a statement that used a table within a function runs again with every line sent at once.

## Cost
`TableBench`, median ms for a transaction on loopback, 200,000 rows of 10,000 interleaved grants. 0.2.0 and the tuned code ran in turn, three times each, and
122e6104 once afterwards. They had ten cores of a machine with a load of about 110, so a plain point read varied twofold. 0.2.0's top 20 is short of rows.

| ms | plain | 0.2.0 | before this tuning | after |
| --- | --- | --- | --- | --- |
| point read | 0.13 to 0.28 | 0.61, 0.71, 0.55 | 1.12 | 0.76, 0.99, 0.64 |
| a patient's 20 rows | 0.12 to 0.34 | 0.68, 0.74, 0.66 | 1.09 | 0.86, 1.18, 0.54 |
| 20 rows of 20 grants | 0.17 to 0.29 | 0.51, 0.50, 0.61 | 3.29 | 2.12, 1.96, 2.14 |
| one row, no index | 14 to 22 | 16, 23, 23 | 42 | 21, 18, 26 |
| 100,000 rows, streamed | 53 to 89 | 158, 186, 162 | 290 | 313, 360, 345 |
| 100,000 rows, at once | 44 to 92 | 133, 161, 156 | 273 | 319, 209, 257 |
| count of 200,000 | 19 to 24 | refused | 1,018 | 351, 544, 372 |
| 1 insert | 0.58 to 0.93 | 1.30, 1.97, 2.42 | 3.09 | 2.34, 2.31, 3.26 |
| 10,000 inserts, batched | 108 to 128 | 163, 152, 164 | 665 | 581, 550, 480 |
| update of 10,000 rows | 106 to 150 | 283, 224, 281 | 471 | 382, 488, 532 |
| putAll of 10,000 | 116 to 133 | 253, 267, 251 | 550 | 324, 374, 311 |
| top 20, a third revoked | 31 to 39 | 44, 38, 42 | 3,161 | 806, 1,154, 800 |

| change | its own gain |
| --- | --- |
| A large query is stopped after 400 pages, and runs again with the lines that it has sent, which the filter then skips | With the next, a count of 200,000 took 360 ms where it took 1,030 |
| The stop is raised by an expression of its own | PL/pgSQL runs an expression through the executor for the rest of the transaction once an error has left it. The first version gained nothing for that reason. |
| A trigger's `WHEN` is one call, since the server parses it for each statement | An insert's overhead on the server fell from about 28 to 14 µs. Looking up its keys is 8 of those. |
| A read's commit asks whether it wrote in the same round trip | A point read took 0.77, 0.51 and 0.60 ms against 0.89, 0.67 and 0.70 |
| The plan is read by StAX, with no pool of parsers | 1.91, 2.03 and 1.81 ms against 2.14, 1.89 and 2.26, which is within the noise |
| A row's single ticket is taken from the driver's bytes | 100,000 streamed rows took 211, 224 and 206 ms against 314, 273 and 235. The table is from before this. One later run of `TableBench` gave 187 ms streamed and 191 at once. |
| A Python query makes two calls to the sidecar where it made five | A point read took 8.7, 6.4 and 8.0 ms against 14.2, 10.3 and 11.5, and 2.8, 4.1 and 3.5 for 0.2.0 |

Remembering a plan's verdict by the statement's text would save most of the cost of a page of several grants. It was not built, since a parameter can fold a window or a
subquery out of one plan and not the next. Checking only a top 20's own rows needs to know that there is no offset, which a plan does not show.
Each checked write is a subtransaction, and the server's cache holds 64 for a transaction; what more of them cost other sessions was not measured.

## What the generated test and a review found
`GeneratedStatementsIT` found that an error in a later batch of a stream can come from a revoked row; it now says so. A review with 150 odd statements found what the generator did not draw:

| found | now |
| --- | --- |
| Deleting a revoked row to free its key cascaded to live children, and handed its values to delete triggers | Such a row stays, and only an upsert of every column can replace it |
| Foreign keys saw revoked rows, in both directions | The row trigger follows them |
| `SET x = DEFAULT` through a view gives null | The view gets the defaults |
| A function that claims to be immutable left a revoked value in a cached plan | The session's plans are discarded |
| A role that owns the table is not bound by its policy | If it is a component's role, the table forces the policy. The search for the stored table's name in statements went with that. So did the search in definer functions, at 1aa2991f, and the independent check then read a revoked value through a superuser's function. That search came back, until [a check by the planner](text-free-checks.md) replaced it. |

A run of 100,800 statements (seeds 113 and 201 to 213, `STATEMENTS=2400`, on 15, 15 behind PgBouncer, and 18) found no wrong answer. Of its 41 forms, 34 were never refused.

| form | statements | refused | why |
| --- | --- | --- | --- |
| copy many rows | 2,410 | 67% | Stores rows of several grants; refused in 0.2.0 too |
| copy onto itself | 2,459 | 51% | It must be, unless it finds no row |
| copy to a plain table | 2,443 | 90% | It must be, unless it finds no row |
| copy under another ticket | 2,464 | 88% | It must be, unless it finds no row |
| error from a row | 2,454 | 5% | A later batch of a stream failed |
| move to a plain table | 2,523 | 58% | It must be, unless it finds no row |
| update a few | 2,497 | 67% | An update with a subquery; refused in 0.2.0 too |

Drawing a component that owns its table then showed that an upsert under the policy was refused as a copy, since the policy reports the row that it collides with.
Seed 113 showed that a stream was refused if it first reached a protected table in a later batch. Both were refusals of valid statements, and both are mended.

## A policy alone, looked at again
Keeping the table under its own name would mend `pg_dump -t`, `pg_get_serial_sequence`, and the statements that need a table. Of those, 0.2.0's manual allowed `MERGE`,
upserts in any form, and any column beside `tickets`. It refused counts and sums, so `GROUP BY` worked only by accident. The product's own policy and view were timed on a
million rows with none revoked, by one run of the statement from psycopg, and so was the plan-node prototype with its client.

| ms | view | policy | plan nodes |
| --- | --- | --- | --- |
| `id = 7` | 0.7 | 0.9 | 2.1 |
| `lower(email) = 'u7'`, indexed | 1.5 | 3,900 | 2.1, and 380 with a limit and a revoked row |
| a count of ten rows by `LIKE`, not indexed | 81 | 3,700, and it depends on every grant | refused |
| top 20 with a third revoked | | | 880 |

The prototypes' 51 cases gave the same counts as before. The policy also returns revoked values through a superuser's definer function, and an owner's `pg_dump` fails under it.
So it would trade loud errors and two silent faults of tools for a silent leak and queries that are a thousand times slower, and the view stays.

| left as it is | why |
| --- | --- |
| `pg_dump -t t` dumps no rows | A dump of a view runs no code that could fail. `protect` now warns when it renames a table. |
| `pg_get_serial_sequence` gives null | A view can own a serial's sequence, but not an identity's, and dropping the view would then drop the sequence. |
| `setval` and a session's advisory locks outlast a rerun ([the locks no longer do](text-free-checks.md)) | Both have acted before the first report is judged. A read-only first run would stop `setval` in queries alone, and telling a new lock from an old one needs `pg_locks` before every statement. |
| Volatile functions are found by name in the server's plan | Whether the planner inlines the statement as a `WITH` query would tell the same, but only of a query. Without the check, a large write must report every row that it scans, and an audit trigger cannot be told from a copy. |

## The upgrade
The first test of the rolling upgrade only read as the old release does, and passed. Running the old release's own tests against a table in that state showed that every
write of theirs was refused, and then that an open cursor broke, since they expect the planner to decide their admission. Reading it again showed that the old row trigger
would have kept a revoked ticket on a row that the new release replaced. With those mended, its `GuardedTableIT`, `GuardedDataSourceIT` and `UpdatesIT` pass there. That was
one run with the old jars; `OwnersIT` sends their SQL.

An upgrade under load then deadlocked with a JPA save, since `protect` took a weaker lock before its exclusive one. Taking the strongest first is not enough, as a transaction
can hold a partition or one view and go on to another. So the owner takes all the locks within half of `deadlock_timeout`, or lets go and starts again.

## The reader's grant
A row keeps the tickets that it came under, and many apps read it. Storing each reader's ticket on the row would make one app's revoke
kill it for all. So a read takes the reader's ticket as an argument, or from the effect that it runs in. A revoked row is left out in
silence, as if it had been purged. A revoked reader gets an error, also in mid-scan, so that a short result is never taken for a whole one.
