# Short paths for ordinary statements

## The problem
A point read of a protected table kept 16% of its plain rate, a page 10% and an insert 20%. Prototypes had shown that the
time went to PL/pgSQL and to catalog searches, and that a query can do without reports if only its own rows decide it.
They kept that verdict for 30 s, during which a changed view gave wrong answers. So the question was how the server can
confirm a verdict at each use, for much less than it costs to make one.

## Confirming a verdict
| option | result |
| --- | --- |
| Search the catalog each time | It was built, and takes 1.7 to 2.5 ms, as much as the old read. |
| Have an event trigger count changes | It needs a superuser, and [breaks the owner's restore](tables-own-name.md). |
| Trust a verdict while no transaction has ended | Any writer defeats it. It was not built. |
| **Fold that search into a prepared query's plan** | The server discards the plan when a relation in it changes, so the search runs once for each change. |

The search's function claims to be immutable, so only the planner runs it. Four things had to be right.

- The vouching query takes the statement's locks first. Otherwise the usual migration, which the statement waits for,
  comes between the two. `verification/models/verdict.pml` checks this and the next.
- The planner's snapshot is from before that wait, so the immutable function calls a volatile one. That gets a new snapshot
  only under `READ COMMITTED`, and so stricter levels get no verdict.
- A new function discards no plan, and a text that is parsed anew can find it. So the two are always parsed together.
- A role's `BYPASSRLS`, the log's settings and a table that hides another discard no plan either. Each run checks those.

Without server-side prepared statements the search would run each time, so such connections get no verdicts.

The server's parse tree would have named every function exactly. But SQL gets it only from a write, or from a setting that
also sends its constants to the log. So a plan with no parameter values gives the shape, and the text's words give what it
can name. A word that merely looks like a function's name costs only speed.

## The paths
A short run either stands, or leaves nothing and is followed by a run with reports. So every error and refusal of a row
still comes from one place. The view's filters are folded away by the planner, for a text with a comment of ours.

| path | why it is right |
| --- | --- |
| Rows | Each result row is made from rows whose tickets it shows. A limit may only be at the top, and an outer join may drop no match. |
| A page | The rows before the offset are fetched too, and the client cuts the page from the live ones. After a revoked row it fetches four times as many. |
| A count | It is grouped by tickets, and the client adds up the live groups. |
| An insert | If it stores its row, it has met no other. The tickets are read from the driver's own copy of the parameter. |
| An update | Its `tickets = ?` is rewritten to fail at a row that has any others. A trigger fails it if it changes a foreign key. |

## What each change gave
`TableBench` gives the share of the plain rate. The first two columns are the ranges of three alternating runs on a quiet
32-core machine, and compare d8fc752b with d48f9905. Round trips include the commit, and plain takes two.

| case | before | after | round trips |
| --- | --- | --- | --- |
| point read | 16% | 69 to 73% | 2 |
| in auto-commit mode | 9 to 10% | 75 to 78% | 1 |
| 20 rows of 20 grants | 9 to 10% | 77 to 80% | 2 |
| a second page | 7 to 8% | 72 to 77% | 2 |
| top 20, a third revoked | 5 to 6% | 53 to 57% | 2, or 3 at the first revoked row |
| count of 200,000 | 4 to 7% | 31 to 33% | 2 |
| one insert | 19 to 20% | 57 to 59% | 2 |
| one update | 16 to 18% | 58 to 61% | 2 |
| 10,000 inserts | 13 to 15% | 121 to 144% | 3 |

The batch beats the plain one only because it goes as inserts of 128 rows, which the driver's `reWriteBatchedInserts` would
do for a plain table too. A round trip took 0.15 ms on that machine, and faster ones would lower the shares.

These are single runs on three cores of a busy machine.

| change by itself | gain |
| --- | --- |
| A verdict that only spares the searches, with reports kept | An update reached 30%, and a second page stayed at 9%. This remains the path for other statements that have a verdict. |
| The client cuts the page | The second page went from 9 to 73%, and the top 20 from 8 to 80%. |
| The triggers' conditions call no function of ours | The server's time for an insert fell from 307 to 163 µs, where plain took 120. |
| Grouping by the first ticket as text, and not by the array | It took 64 ms against 85, but the column no longer shows its origin, so it was not kept. |

## Wrong guesses
- An earlier entry found one call of a function to be a trigger's cheapest condition. That holds within a batch. PL/pgSQL
  sets up each expression again in every transaction, so for one row it was the largest cost.
- The driver ends a round trip before a statement that it has described. Clearing that mark made it read binary values as
  text. Running the old tests with a verdict for every text at once found this. Now only its estimate of the rows' size is set.
- The same run found that the guard's hooks took a new transaction for the last one, since no JDBC statement began it.
- The independent check found that an open result shared its fields with the next run of its text, which changed their
  format. It also found binary values in a plain `Statement`. The generated statements read each result at once, and by
  `getObject`, so they saw neither.

## The check as a machine
`StatementCheck` called the server from many places, and told its state from counts of pages. It now turns each reply
into the next step, so the sidecar no longer parks a thread for each statement. The plan and the names of volatile
functions are each fetched once, by `Study`.

## Checks, and what is left
`GeneratedStatementsIT` runs each text many times, with and without verdicts, through a hold, a revoke and changes of schema.
Seeds 11 to 13 with `STATEMENTS=2500` judged 11,661 statements on 15 and 18, of which 807 failed on the hold, and none was
wrong. That was before updates of a child table became short. A run of 100,000 was cut off on a starved machine, and showed
nothing. It needs about 50 core-minutes.

- Python's paths have not been timed. `clients/python/tests/timing.py` is written for that.
- A short read waits for any guarded commit that is under way in its database, at a cost that has not been measured. A
  commit that only inserts could share a lock for its tickets instead, which most readers would not need.
- An insert whose parent is protected, an upsert and a delete still need reports.
