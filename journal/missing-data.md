# Checking for valid data that goes missing

## The problem
[The earlier checks](independent-check.md) passed, and dozens of faults were then found in ordinary use. They looked
only for revoked data that arrived late. A page that was short, a row that a reader's revoke deleted, or a job that a
listener passed over broke no rule of theirs. Their upgrade also began at 0.1.0, with no protected table.

## What to hold a result against
| option | flaw |
| --- | --- |
| Compare the table with the acknowledged writes at the end | It sees no short page, and no row that was hidden for a while |
| Search for one order of all callers' writes and reads | It needs a search, and a revoke acts over an interval and not at a point |
| **Give each caller rows of its own, and let it make one call at a time** | Two callers never race for one key, which `GeneratedStatementsIT` and `KeysIT` must cover |

The first two were weighed on paper. With the third, only revokes and unanswered writes change a caller's rows behind
its back. So each row is certainly live, certainly revoked or in doubt, and a page must fit some set between the first
and the first with the third. A refusal as revoked is wrong unless a revoke of one of those rows was on its way.

Three smaller rules came with it. A valid job that returned must be seen at its destination afterwards. Each listener
must store at least as many rows for a valid ticket as the topic has records. And a consent's decision must show in
the next lookup, while any revoke that no withdrawal of that app explains is one that nobody asked for. The doctor has
14 new faults for these rules, and the judge finds each.

## The service
The Spring service was extended from the manual, by someone who had not read the starter. It runs on virtual threads,
pages and upserts through Spring Data, and passes documents on through OkHttp, Apache's client and a task from a second
jar. It ran in the observing mode first, which printed no declaration, and it then ran under the gate with none.

That first run was also a real planted fault. Observing does not hold a request's own socket writes, and the judge
found OkHttp's bytes arriving 5.6 s after acceptance. Under the gate the same route was in time. The manual had said
that revokes work as usual in that mode, and now says what they do not stop. The mode now
[reports such a write](write-gate.md#observing-a-unit-of-work).

## What the rehearsals found
| finding | cause | now |
| --- | --- | --- |
| A valid write of a 0.2.0 service failed with a deadlock during the upgrade | `protect(..., rolling => true)` took a weaker lock before its exclusive one, against any transaction that reads and then writes | Fixed in 88714aa9. With its locks taken out again, `OwnersIT` fails with that deadlock |
| 15 valid jobs seemed to be passed over | The check's fault. The 0.2.0 service began at the topic's end, and the recorder stopped waiting for listeners that were behind | Both start at the earliest record, and the recorder waits while the backlog shrinks |
| In three runs, no revoke met the listeners' routes | The check's fault. One listener thread took 60 to 140 ms for a job through the recorder's proxy, and never caught up. Thread dumps showed no single wait | The judge rightly failed each run for it. The listener now has four threads, for the same jobs |
| `jcmd Thread.dump_to_file` leaves an empty file | The JDK writes that file from Java, with no permit | `jcmd` prints the refusal, though it exits with 0. A declared directory gets the dump, and `Thread.print` and `GC.heap_dump` need none |

## Seed 800280
The simulator's judge was wrong. A host's reports were delayed, its lease ran out, and the log evicted its table 50 ms
before the seal, since a twin had replaced it. The seal therefore did not list the table as expired, which was the only
sign that the judge took for a host that had not been heard. An earlier proposal, to excuse every component whose lease
had expired, would have hidden a host that reported and left its work out. The judge now takes from the simulated
network which reports reached a log node, and excuses such a host only if none on that revoke did. The seed passes on
the commit on which it failed, and so did 1,500 new ones.

## A second reading of the changed tests
A reader who wrote none of the product, and none of this check, read every change to an existing test, model or rule of
a judge after 6d6089f6. An earlier reader had got that far. What is not listed only moved its set-up or gained
assertions, or was a benchmark.

| change | reading |
| --- | --- |
| The listener's four threads | The jobs and the judge's rules are the same, and each partition must still drain. Why one thread was slow on that busy machine is not known. The upgrade plan still has one, since 0.2.0 makes its topics with one partition |
| `OpenWorkIT` warms up first | Stricter. The bystander's receipt must now come within 1.6 s, while the other is open |
| `RefusalTest` queues 1,501 revokes, not 600 | The product's limit moved, and the test now holds it from both sides |
| `EndDatesTest` lets a lease precede a mass's receipts | As strict for the promise: the feed must have raised all 45,000 cells by the first lease's position. One wait grew from 1 to 10 simulated ms |
| The simulator's `Truth` | Stricter. It works out which ends are due, where it copied the log's list. It knows nothing of announced ends, which rest on `EndDatesTest`, the model and the runs of a mass |
| The simulator excuses a host that was never heard | Weaker, as far as the manual is: only with an expired lease, and if no log node got the report |
| `ends.pml` | It has the old claim and a new one, with five broken variants for four. It lost its terms, since the leader no longer remembers its proposals |
| `LargeFleetTest` revokes 16 at a time; `BulkRevokeTest` waits 10 ms | The bounds on seals are the same. A single revoke may wait 10 ms by design, which `RequestPacerTest` holds exactly |
| `RoundsTest` | A backup's cycle doubled by design, and the storm and its counts doubled with it |
| `UpdatesIT` | An update that gained its effect's ticket must now fail and change nothing. `MERGE` is tested under both names |
| `HeldNode`, `FaultProxy`, `SimulatedGroup` | No assertion changed. The first waits for its own set-up, the second moved its rate limit, and the third asks what the real node asks |

## A first round on real machines
Commit eba5713f, before the last changes, with the seed `first-4117`. Thirteen virtual machines were at least 2 ms apart
through a tunnel. The recorder's had 8 cores and was nearly saturated, the feeders' had 2, and the rest 4. Each host ran
two components. Each plan ran once, with Keycloak, and **none had a violation.**

| plan | revokes | effects | latest stale effect | longest gap in acceptance |
| --- | --- | --- | --- | --- |
| `operations`, with the stacks | 387,054 | 522,790 | 3.79 s | 14.1 s, of which 12 s waited for the plan's `node trust` |
| `upgrade` | 215,499 | 205,440 | 3.42 s | 7.7 s, when all log nodes lost power |
| `wide.json`, cut to 560 components on 28 hosts | 125,950 | 183,318 | | 6.1 s, when three log nodes lost power |

[Run 16](independent-check.md#run-16) left a calm revoke of 5.1 s unexplained. This round had one of 6.1 s, which was
the command line's, timed from the start of its JVM on the recorder's machine. The log got it 5.0 s later, and completed
it in under 0.1 s. No other calm revoke took over 0.7 s.

At b4d7b16e, on one machine, `examples/pipeline/run late-import` held an import for the full 30 minutes. It stayed
unreadable, and without the guard it came back.
