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
each row has its own. That costs a round trip and a planning: 1.18 ms against 0.51 ms below.

A message for each row held 200 MB for 100,000 rows in the prototype. Reports now fill pages in a setting, which a caught error can roll back,
so a statement that used a table within a function runs again with every line sent at once.

## Cost
`TableBench`, median ms for a transaction on loopback, 200,000 rows of 10,000 interleaved grants, none revoked. The two releases ran at the same time on a
machine with a load of 100 to 220 on 32 cores, so trust only the ratios, and those loosely.

| | plain | 0.2.0 | now |
| --- | --- | --- | --- |
| point read | 0.08 | 0.38 | 0.49 |
| a patient's 20 rows | 0.11 | 0.24 | 0.51 |
| 20 rows of 20 grants | 0.09 | 0.27 | 1.18 |
| one row, no index | 13 | 23 | 22 |
| 100,000 rows, streamed | 56 | 102 | 246 |
| 100,000 rows, at once | 67 | 326 | 438 |
| count of 200,000 | 20 | refused | 757 |
| 1 insert | 0.55 | 1.38 | 2.09 |
| 10,000 inserts, batched | 82 | 103 | 600 |
| update of 10,000 rows | 95 | 169 | 345 |
| putAll of 10,000 | 79 | 216 | 398 |

Inserts pay for a look-up of their keys. With a third of 300,000 rows revoked, a top 20 by an unindexed column took 3.1 s against 0.07 s, since every row is reported and then reported again.
Each checked write is a subtransaction, and the server's cache holds 64 for a transaction; what more of them cost other sessions was not measured.

## What the generated test and a review found
`GeneratedStatementsIT` found that an error in a later batch of a stream can come from a revoked row; it now says so. A review with 150 odd statements found what the generator did not draw:

| found | now |
| --- | --- |
| Deleting a revoked row to free its key cascaded to live children, and handed its values to delete triggers | Such a row stays, and only an upsert of every column can replace it |
| Foreign keys saw revoked rows, in both directions | The row trigger follows them |
| `SET x = DEFAULT` through a view gives null | The view gets the defaults |
| A function that claims to be immutable left a revoked value in a cached plan | The session's plans are discarded |
| A role that owns the table is not bound by its policy | Still so, since `pg_dump` needs it. The library refuses such a role's statement that names the stored table, and `verify()` refuses an owner's definer function that does. These are the only places where text serves safety, and only against a mistake. |

A run of 100,800 statements (seeds 21 to 28, `STATEMENTS=4200`, on 15, 15 behind PgBouncer, and 18) found no wrong answer. Of its 40 forms, 34 were never refused.

| form | statements | refused | why |
| --- | --- | --- | --- |
| copy many rows | 2,548 | 67% | Stores rows of several grants; refused in 0.2.0 too |
| copy to a plain table | 2,504 | 90% | It must be, unless it finds no row |
| copy under another ticket | 2,381 | 87% | It must be, unless it finds no row |
| error from a row | 2,501 | 6% | A later batch of a stream failed |
| move to a plain table | 2,563 | 58% | It must be, unless it finds no row |
| update a few | 2,529 | 67% | An update with a subquery; refused in 0.2.0 too |

## The upgrade
The first test of the rolling upgrade only read as the old release does, and passed. Running the old release's own tests against a table in that state showed that every
write of theirs was refused, and then that an open cursor broke, since they expect the planner to decide their admission. Reading it again showed that the old row trigger
would have kept a revoked ticket on a row that the new release replaced. With those mended, its `GuardedTableIT`, `GuardedDataSourceIT` and `UpdatesIT` pass there. That was
one run with the old jars; `OwnersIT` sends their SQL.

## The reader's grant
A row keeps the tickets that it came under, and many apps read it. Storing each reader's ticket on the row would make one app's revoke
kill it for all. So a read takes the reader's ticket as an argument, or from the effect that it runs in. A revoked row is left out in
silence, as if it had been purged. A revoked reader gets an error, also in mid-scan, so that a short result is never taken for a whole one.
