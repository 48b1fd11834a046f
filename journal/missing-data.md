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
the commit on which it failed, and so did 1,500 new ones. That verdict was mistaken, and
[the product was wrong](bugs/evicted-host-passes-for-heard.md).

## A second reading of the changed tests
A reader who wrote none of the product, and none of this check, read every change to an existing test, model or rule of
a judge from 6d6089f6 to 9a598b6f. An earlier reader had got to the first. What is not listed only moved its set-up or
gained assertions, or was a benchmark.

| change | reading |
| --- | --- |
| The listener's four threads | The jobs and the judge's rules are the same, and each partition must still drain. The upgrade plans still have one thread, since 0.2.0 makes its topics with one partition. On real machines its median lag was 0.02 to 0.3 s between faults |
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
| `OverloadIT` doubles its rate until something is refused | As strict. It begins at the old rate, must still end in refusals, and holds every step to the old limits |
| `FrozenWorkerIT` | Stricter. It expects the guard's one notice, and then the same answer |
| `GeneratedStatementsIT`, `ProtectedTableIT` and `tables.py` on definer functions | Narrower by design. A superuser's function may now be refused, and never wrong. The old forms must still be exact under another owner |
| The Consents' tests date their denials now | Narrower by design: an older denial no longer ends a grant. Each old case is kept with a new date or `--overrule`, and new cases demand the named refusal |
| `PatientRecordTest` has new stored bytes; `EndedTest` and `PatientAnswerTest` pass over `granted` | No release wrote those bytes. The field is new, and `EndingsTest` holds it |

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

## The final round
Commit 9a598b6f, with the new seed 111658. The machines were like those of the first round, but callers' times were
about three times as long. Each plan ran once. **`operations` did not pass, and was not run again.** No run broke a rule
on stale work, lost data or receipts.

| | `operations`, with the stacks | `upgrade` from 60f61fd6 | `wide.json` |
| --- | --- | --- | --- |
| machines | 13 | 11 | 50, with 4,000 components on 200 hosts |
| revokes | 367,252 | 217,959 | 125,950 |
| grants and lookups answered | 141,356 | 88,278 | |
| effects; those after their revoke's acceptance | 352,089; 25,544 | 165,583; 13,979 | 1,489,254; 368 |
| latest of those; latest landing on the stacks' 26 guarded routes | 3.73 s; 3.50 s | 3.37 s; 0.07 s | |
| calls on protected rows; valid jobs that returned | 5,052; 12,715 | 1,296; 4,339 | |
| decisions in files, HAPI and Keycloak | 156 | 42 | |
| the plan's steps on machines and stores | 80 | 19 | 29 |
| splits, power cuts and slowdowns from outside | 6, 2 and 2 | 1, 1 and 0 | 2, 1 and 0 |
| **violations** | **1 of *recovers*** | **0** | **0** |

**The violation.** The load fell 57 s behind, and so never began 20,099 calls. It kept up until the lost zone at second
110, and never made up the outages that followed, as the first round did. The recorder's 8 cores mostly had over 15
runnable threads, and the log's machines were about half idle. Callers waited 50 to 470 ms at the median, of which the
log took 1 to 29. So I put it down to the recorder, which also runs PostgreSQL, Kafka, HAPI and Keycloak. That is an
inference, and the first round's pass was on older code. The operator's commands took 8 to 13 s each on that machine, so
the changes of members came up to 20 s late. The recorder needs more than 8 cores for this plan.

| run and second | gap in acceptance | cause |
| --- | --- | --- |
| `operations` 110, 118, 127 | 3.2, 3.1, 6.5 s | With two nodes gone, a third crashed, was restarted, and was down for 4 s. Each gap ended as a leader was elected |
| 137 | 14.3 s | Those three lost power, and the plan runs `node trust` 12 s later |
| 164 | 2.1 s | The leader paused for 2 s while a majority needed it |
| 173 | 5.7 s | The leader was killed while a majority still needed it. It led again after 3.0 s, and served 2.6 s later |
| 219 | 12.1 s | All nodes lost power. One led after 5.8 s, and served 6.3 s later, on a machine that was 1 to 5% idle |
| 264 | 5.2 s | The three-way split of 5 s |
| `upgrade` 29 | 1.0 s | The old leader paused. An upgraded node won, and first tried to hand the lead back to the paused one |
| 49 | 1.4 s | The last old node stopped, for which the manual allows 1 s |
| 125 | 5.2 s | All nodes lost power |
| 153 | 3.3 s | The load had ended, and only two revokes were sent |
| `wide.json` 165 | 7.8 s | Three of the five nodes lost power. Receipts took up to 12.2 s |

**A leader that does not serve yet.** In the gaps at 173 and 219, every node answered 503 after the leader's log line.
By reading, that line comes when the last batch of the replay is handed over, and not when it has been applied. No
thread dump confirms it. The same gaps in the first round ended within 0.3 s of the line.

**The three failures.** The storm met 2 million queued jobs, of which 146,476 were refused as revoked. All components
worked again 0.73 s after a cut-off of 30 s, and 1.0 s after a real partition of 8 s. The log's busiest second had 2,396
requests from agents, against a mean of 684. Imports came 60 s late, past two compactions, and 1,694,200 reads of
revoked rows returned nothing stale. The 127 kills at a deadline all came at the times of planned pauses.

**Consents against grants of 0.2.0.** That release loaded six permits, and this one decided on them after the upgrade.
The same permit changed nothing, and its withdrawal then ended the grant. So did a denial and a withdrawal from after
the upgrade. A denial or a withdrawal from before it exited with 4 and left the grant live, even if it was newer than
the grant. `--overrule` ended it. All of that is as the manual says.

**One valid write failed in the upgrade.** The 0.2.0 service's commit missed its 400 ms window just as its 0.2.0 agent
began to stop, and its caller got an error. Nothing was lost, and no rule forbids it, but the manual says that a
standby costs no valid job.

**`full-wide`** then ran once on the same machines, cut to 60 s, 10 million grants and 500,000 jobs. It held every
promise, and refused no valid job. Acceptance took 16 ms at the median and 75 at p99, and receipts took 39 and 102.

**Planted faults.** The judge found all 110 that apply to the final `upgrade` record. It found the three on
members in the `operations` record, once the lines of the calls that were never begun had been taken out. It found the
ten on restores in a run of `one-upgrade` at 76bedf77, which passed.

**`one-upgrade` failed twice on one machine, with Keycloak:** just before this commit, and at it, on 10 cores. Each run
had six findings that no revoke met a Kafka route, and no other. The services took 21 to 35 s to start, and the one
listener thread was up to 68 s behind, so each revoked job was skipped before its turn. It was already 13 s behind under
0.2.0. On real machines it caught up after the upgrade in both rounds. No valid job was lost, and the judge was right
that these runs showed too little. **The plan is not mended.** The restore that followed at this commit served all
29,886 receipts of its backup on each node, and refused every former ticket.

**The data of 0e5b84c** opened at this commit, with 2,002 grants and 501 revokes. The one ticket and the one receipt
that were compared had not changed, and the receipt verified.

## What the manual still allows by default
These are the warnings that amount to a wrong result, a loss or a leak with no setting changed.

| kind | case | is the user told? |
| --- | --- | --- |
| loss | `pg_dump -t` of a protected table's own name dumps no rows | Only when it is protected |
| wrong result | `pg_get_serial_sequence` and `getPrimaryKeys` find nothing for that name | No |
| leak | A statement that runs again can repeat a `setval` or a call to another server, with a revoked value | No |
| leak | The table's owner, and the foreign key of a table without tickets, see revoked rows until a purge | No |
| leak | Refused bytes in a library's shared buffer can leave under another patient's permit | No |
| leak | A denial that is refused, or is not dated after its grant, leaves access live. After an upgrade, that is every denial from before it whose grant no Consent has given since | Yes, by exit status 4 or 422 |
| leak | A user who is deleted from LDAP keeps their grants until Keycloak notices | No |
| leak | nginx with its defaults can deliver megabytes after the receipt | No |
| leak | A direct effect can land late in a virtual machine whose clock stopped with it | No |

## Not checked
An import that is 30 minutes late was run only before the last changes, and on one machine. No restore ran on separate
machines. Also left out were 100 million grants, witnesses, the archive, a mass of end dates, and a power cut of the
stacks' hosts. No new service was written for this round.
