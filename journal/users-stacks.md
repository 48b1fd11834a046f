# Checking the stacks that users write

## The problem

The [independent check](independent-check.md) passed, and over fifty faults were then found in ordinary use. Its one
component called `guard.run` with interception off, and reported its own effects. No starter, sink, sidecar or command
was in it, and nothing watched a real destination.

## What was built

`verification/blackbox/stacks` has a Spring Boot service, a plain Java worker and a Python worker, written from the manual
with default settings. A *route* is a component and one way of writing. There are 23, in `stacks/routes.py`.

A patient's data is the text `<ROUTE TICKET>`. So an observer that finds it knows its grant without asking anyone, also
after it has gone through Kafka, a listener, a table and a download.

An observer reports a moment at which the data was **not yet** there. That is a lower bound on its landing, so a slow
observer can miss a violation and cannot invent one. The judge holds it to the same three limits as any effect: the
deadline, the first sight of the complete receipt, and `last_stale`.

| destination | how it is timed | rejected |
| --- | --- | --- |
| PostgreSQL | `pg_xact_commit_timestamp`, on the recorder's machine | Polling for rows, which is coarser |
| Kafka | The leader's segment file is read every 2 ms | `LogAppendTime`, which the guarded producer refuses. A consumer, which gives only an upper bound. End offsets, since the high watermark moves after the append |
| A file | Read every 2 ms on its host, after fetching a stamp from the recorder | Modification times, as the plans upset the host's clock |
| A reader's socket | Bytes read plus `FIONREAD`, every 2 ms. The reader has a 16 KiB buffer and stalls for up to 6 s | The time of `recv`, which would blame the sender for bytes that had been acknowledged in time |

These were chosen by reasoning; the rejected ways were not built. Readers are on their service's own host, so a packet that
is on the wire during a reset is not covered.

A proxy before each store holds back the one message that makes a write land, `COMMIT` or the record, and delivers it
later even if its sender has died. Delaying everything would mostly stop a write at its first step.

The command line revokes spreadsheets under a case, and disconnects single apps under another. At the end the case's
bundle goes to both verifiers, whole and changed, and with a row too many. The judge derives its summary again from the
record's own receipts and roll calls.

## Does it see anything?

Doctoring a record tests the judge, and not the observers. So four routes in every run ignore revokes, one for each kind of
observer, and the judge fails a run in which any of them is not found late. It also fails one in which a route did no work at
the end, used no grant that was then revoked, or was never refused. The first version stopped as soon as every route had worked once,
and Spring, which starts last, had then met no revoke in its listener. Hence the second rule.

Once, the Java worker was built with `withoutInterception()` and a bare pool in place of `GuardedDataSource`, and run
under `plans/stacks.txt`. The judge failed the five routes that this weakens, and no other guarded one:

| route | tickets with data after the complete receipt | after the deadline |
| --- | --- | --- |
| `plain-child` | 98 | 76 |
| `plain-file` | 63 | 5 |
| `plain-socket` | 45 | 20 |
| `task` | 18 | 0 |
| `jdbc` | 1 | 0 |

Unchanged, under the same plan on one overloaded machine, it had no violation: 21,204 revokes, 207 delayed commits and
records, and the latest landing 3.2 s after acceptance, by a child process.

On real machines, under the operations plan at `ddc1c647`, the 22 routes of that time had none either: 16,744 pairs of route and
ticket, 660 delayed commits and records, and the latest landing 3.3 s after acceptance. The bundle of 192 revokes agreed with the record.

The short run's recording grew by 17 s. Running the doctor's cases four at a time more than paid for it: the whole of `check`
took 124 s without either and 102 s with both, one run each at a load average of about 40.

## What the manual's caveats hid

The routes do what the manual shows, and all of that held. The faults were one step to the side. Over a hundred small programs each
did one ordinary thing, revoked, waited for the complete receipt, and looked.

| kind | what let revoked data through |
| --- | --- |
| A row's tickets and its data change apart | An upsert or `UPDATE` that set new tickets and kept an old column made revoked data readable again. One that set a column and kept the tickets stored data that its own revoke did not reach. Python committed rows with revoked tickets, or none |
| Part of an entity lives elsewhere | An `@ElementCollection` outlived its revoked row, and a change to it added no ticket |
| Spring keeps data for the application | `@CachePut`, and session attributes |
| Work leaves by a way that was not hooked | `ForkJoinTask.fork`, `SubmissionPublisher`, and the common pool from a request |
| The JDK buffers it | `HttpURLConnection`, the zip file system, a cipher's last block |
| A process outside the session | An earlier child's standard input, and a child that calls `setsid` |
| An error quotes it | A failed cast of a revoked row, in Python |
| A check counts columns | A self-join that selects one side's tickets twice |

Python's `write` also corrupted a `gzip` file without an error, by writing beneath the compressor.

These held: 25 other forms of plain I/O; `@Async`, deferred results, redirects and error bodies; dead-letter and retry topics,
`@SendTo` and batch listeners; and 19 oddly saved spreadsheets, each read rightly or refused with its cause. After the run
with faults, no component's or server's log held a patient's data.

The first kind now has a route, `reimport`, which updates part of a row under another grant and copies out what a query then
gives. With the JDBC library from before the fix, the short run found ten tickets' data after their receipts, up to 14 s after
acceptance. With the fix, the run under faults found none.

The same programs were run again after each fix, with variations, and those found three more: a whole-row value such as
`to_jsonb(r)` in an update, a session attribute that is filled after it is set, and a query of a subclass's table under joined
inheritance. At `c7e30615` only the last was still there.
