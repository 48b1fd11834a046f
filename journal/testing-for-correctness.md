# Independent testing for correctness

## The problem
Release 0.3.0 passed 2,594 tests, and an hour of independent testing found about 160 bugs in it. Tests that the author
of the code writes share the author's blind spots, and fixes cause bugs of their own. So testers who have the promises
and the known bugs, but no account of what is thought safe, try the real programs. All of them are models. Each find is
repeated and has a control. The counts below are the testers' own.

## On release 0.3.0 (4dee7f3c)

| part | what was run | finds |
| --- | --- | --- |
| A record against the promises | Three runs on five nodes, with 128 faults, 98,384 requests, 79,003 receipts and 5.16 million effects. Two had tables, exports, Python, separate users and clock rates of 0.9 and 1.1. | RA1 to RA4 |
| Kafka and Spring | Three brokers, retry topics and network cuts. Two runs under load had 3,264 jobs and 24 faults. | KA1 to KA8 |
| The operator's tools | 20 changes of members on five nodes, with 4,651 revoke requests; killed backups, ten restores onto a full disk, and the alerts under Prometheus. | OA1 to OA10 |

The random runs of the record showed no violation, and its checker found 21 faults that were planted in the records. Two
older plants did not run. All four of that tester's finds came from reading the code and then aiming at what it showed.

## On the fixes

| change | what was run | finds |
| --- | --- | --- |
| The log (3981f106) | Two upgrades from 0.3.0 under load, which lost none of 2,527 revokes, and nine faults of damage. The other fixes were only read. | LB1 to LB3 |
| Tables (2365e300) | Small cases in SQL on PostgreSQL 15 and 18, and six upgrades under writers of 0.3.0. Pools, batches, races and Python were not tried. | TB1 to TB10 |
| Spring and Kafka (9b184d33) | A record of 33,894 jobs, 485 revokes and 20,653 reads, under 33 faults, with 11 kinds of listener. It lost 30 jobs, all put down to one bug. Two of its three runs found all four planted faults. | 9 |
| The guard, exports and Python (9b184d33) | About 2,950 random stacks of streams on three Javas, with 690,000 jobs and 1,500 revokes, and about 50 comparisons with an unguarded program. | 14 |
| The operator's tools (9b184d33) | An upgrade from 0.3.0 and a restore, with 52,929 requests, 6.5 million effects and 35 faults, and no violation. The load average reached 130 and 22,352 requests failed, so it says nothing of outages. | 8 |
| Consents and Keycloak (9b184d33) | 1,071 writes to HAPI and 1,680 operations on Keycloak, with 14 pauses of log nodes, and a bulk revoke of 20,000 rows that was killed and resumed. | 9 |

At least seven of the last 40 were caused by a fix, and most of the rest were gaps in one. Nearly all came from reading
a change and then aiming at what it showed. Random load under faults found few. Two more testers read the fixes for
those 40 (cb7c4d9b), had about ten minutes to run what they suspected, and found more in every part but the log.

## On d8fc752b

| part | what was run | finds |
| --- | --- | --- |
| A record of tables and exports | 94,444 requests, 1,539 revokes and 135 faults on PostgreSQL 15 and 18, with failovers, cuts and two upgrades from 0.3.0. The checker found all four planted faults, and one of the finds. | 10 |
| The operator's tools and the console | 39,185 requests and 50 faults on five nodes, in which 11,361 revokes of whole apps were refused for a missing role. Restores, both verifiers, and the console in two browsers. | 6 |
| Connectors | 5,046 jobs under 37 faults, about 1,600 cut gzip bodies, and about 970 operations on two Keycloak nodes. | 9 |

Two of those 25 were found twice. All but `member-change-voids-restart-mark` have a fix.

## On 1cc565b5

Each tester also read the changes since d8fc752b in its part, and aimed at them.

| part | what was run | finds |
| --- | --- | --- |
| A record against the promises | The log, agents and guards: 112,001 requests, 14.3 million effects and 91 faults, where the checker found all 14 planted faults. Tables on PostgreSQL 15, and on 18 behind PgBouncer, with failovers: 23,537 requests and 60 faults. Spring with Kafka: 1,836 jobs for each of 22 listeners, and 32 faults. | 6 |
| The operator's tools | About 80,000 requests under key rotations, changes of members, witnesses and simulated power cuts with `node trust`. A record of 138,000 lines with 67 faults, and an upgrade from 0.3.0 with 142,000 lines and 34 faults. | 3 |
| Clients and connectors | 24 bulk revokes of 22,000 rows, 560 writes to HAPI, 17,400 writes from Python, 100 zip files and 142,000 reads of a cache, under about 90 faults. Keycloak with LDAP. | 8 |

No random run showed a violation. All 17 finds came from reading the code and aiming at it.

### On the fixes for those

| change | what was run | finds |
| --- | --- | --- |
| Tables (6fb039e7) | 27,627 requests, 428 revokes and 58 faults or steps of an upgrade from 0.3.0, on PostgreSQL 15 and 18. | 9 |
| The log and the guard (6fb039e7) | About 26,600 requests on five nodes, with 16 changes of members and 20 other faults. An archive of 0.3.0, 147 large exports and 1,394 child processes. | 3 |
| Spring's tasks (after 92e80b76) | Six scenarios, with about 250 records and five faults. | 2 |

Most of those 14 were gaps in a fix or were caused by one. One fix was undone, since it turned a late commit into a lost
row. A second reader went through 101 changed files of tests, up to efd49e68. It found one wait that had grown from 2 s to
60 s, one set-up that hid its case, and about 15 remainders of fixed bugs that the known issues lacked.

### The black-box upgrade

The black-box plans still upgraded from 0.2.0, and stopped at a step that a table of 0.3.0 refuses. They now start from
0.3.0, with its feeders. `one-upgrade` then ran twice at load averages of 55 to 250. The first run had one finding: a
token was withdrawn before it had ever worked, in a gap of 35 s in acceptance that began under 0.3.0. The second had none,
in 30,447 revokes, and the judge found the 13 faults of operations that were planted in its record. The other plants were
not waited for. Both runs showed that `protect.sql` can wait half a minute for its locks, in silence.

`verification/blackbox/namespaces` runs `operations` on one machine. It has only been tried with eight machines and a plan
of 25 s.

## On 76505274

| part | what was run | finds |
| --- | --- | --- |
| A record against the promises | An upgrade from 0.3.0 under load, a backup and a restore: 58,707 requests, 10.6 million effects and 30 faults. On d9c04f2e, five nodes with a change of members, wrong clocks and a restore: 55,990 requests, 10.4 million effects and 56 faults. Neither had a violation. The checkers found all 14 spoiled records and a planted late component. | 1 |
| Tables, Spring and Kafka | 1,948 jobs for each of 12 listeners, 217 revokes and 25 faults, with every job and row accounted for and 8 planted losses caught. | 5 |
| HAPI, Keycloak and bulk files | 869 writes to two HAPI servers on PostgreSQL, with about 70 lost answers to commits and four kills. Two files of 40,000 rows with eight kills, and 168 operations with LDAP. | 7 |

Twelve of the 13 have a fix. `added-node-cannot-restart` has none.

### The three required failures, on one machine

That was on d9c04f2e, with 4,000 guards in 1,000 processes, 40 agents, 45 million grants and 10 million queued jobs, on 32
cores. It had 201,292 revokes, 4.9 million effects and nine faults. No effect was late, no revoke was lost, and no receipt
was wrong. The target's 100 million grants were not run.

- In the storm, the latest effect under a revoked grant came 1.57 s after its acceptance.
- In a cut of 60 s, effects stopped within 2.85 s. All 4,000 guards worked again within 1.4 s of its end.
- All 30,740 late imports were refused, 12,505 of them over 30 minutes late.
- **In the first 19 s, at a load average of up to 474, 62 processes were killed that had not been frozen,** and receipts
  took up to 19.6 s. That is `starved-crowd-is-killed`. After a kill of the whole log, work stood still for 20 s.

### On the fixes for those (631b4a09)

| change | what was run | finds |
| --- | --- | --- |
| Tables, Spring and Kafka | A purge of 426,000 rows without keys, 7,291 plain writes with 59 revokes, and 1,010 jobs for each of 8 listeners through ten rounds of faults. | 4 |
| Keycloak, HAPI, bulk files and slow paths | About 1,700 batches over delayed paths, 12 bulk commands, and an upgrade of Keycloak's provider from 0.3.0. | 3 |

Five of those seven were caused by a fix, and two were gaps in one. Five are fixed, one in part, and
`busy-recurring-task-holds-offset` is open. **Every round of testers has found new bugs, the last one too, so more remain.**

### On the last fixes (06375925)

One more tester ran 19 revokes against commits in the guard, eight upgrades of a node's own data from 0.3.0 and 0.2.0, and
140 patients on HAPI with 103 dropped commits. It found two bugs under Spring. A fix had caused
`rebalance-refuses-tasks-of-kept-partition`, which is open. `bare-effects-second-task-reads-any-row` is fixed in part, and no
tester has tried that part.

The recorded upgrade from 0.3.0 and restore were repeated on that commit, with 52,186 requests, 8.5 million effects and 42
faults. The checker objected to one lookup, which gave no ticket for four grants that were still in their epoch. It was sent
about 80 ms after their end date, where [the manual](../docs/safety.md#end-dates) says that a lookup does so. There was no other finding.

`one-upgrade` ran once more on 631b4a09, with no violation in 30,465 revokes. Its planted faults were not waited for.

## What the fixes cost

Release 0.3.0 and 631b4a09 ran in turn, three times each, on an otherwise idle machine of 32 cores. The programs were
`EffectsBench`, `TableBench`, and the drill `medium-storm` cut to 40 s. All six storms completed 26,680 revokes and kept every
promise. The machine waited longer for its host in each run of the new code, so the storm's differences are uncertain.

| | 0.3.0 | 631b4a09 |
| --- | --- | --- |
| A direct effect, µs | 2.53, 2.46, 2.41 | 2.57, 2.87, 2.68 |
| A point read, ms | 1.04, 1.09, 1.02 | 2.29, 2.60, 2.94 |
| 20 rows of 20 grants, ms | 2.41, 2.92, 2.73 | 4.75, 4.97, 4.48 |
| One insert, ms | 2.20, 2.05, 2.23 | 4.24, 4.74, 4.73 |
| 10,000 inserts, batched, ms | 840, 738, 733 | 804, 841, 840 |
| `putAll` of 10,000, ms | 342, 401, 368 | 690, 679, 644 |
| A storm's receipts, p50 in ms | 6.8, 7.1, 8.2 | 9.2, 8.3, 10.3 |
| The same, p99 | 18.6, 19.3, 25.7 | 22.9, 18.9, 32.5 |
| The same, slowest | 297, 278, 323 | 327, 284, 325 |

At 07cb970b a point read took 1.9 to 2.2 ms, an insert 2.9 to 3.5, and `putAll` 361 to 518. The update of 10,000 rows was not
timed, since the benchmark had not declared its plain table.

## The second reading of changed tests

A model that wrote none of the changes read each change to an existing test. It found six files whose tests had become
weaker: two longer waits, new forms that changed a seed's draws, a refusal that another error could stand in for, and
cases that no longer ran. All were put back. It also found two caveats that had taken the place of a fix, and a third
case that the known issues lacked. It accepted that the timed classes now run alone only while their bugs stay listed.

A later reading, of the changes up to cb7c4d9b, found two more tests that had become looser. One of them showed that the
first fix for short bundles was only a warning. It also found ten known issues that had been struck off although a part
of each remained, and about 17 new refusals with no upgrade step.

The last reading, of 46 files up to 631b4a09, found no looser limit, seed or workload. It found two checks that had gone
with an undone fix, two caveats in the promises that had grown, and three remainders that the known issues lacked. The
checks are back, the caveats are known issues instead, and the remainders are listed. It also objected to the limit that
the thief of the cluster's key can forge a proof. That stays, as it is outside the model of faults and 0.3.0's manual said it too.

Another reader took the 20 files that changed after that. It found a reader in the Spring storm that could satisfy a check
too easily, and one changed seed. Both are mended. It also found two more remainders, which are listed but have no test.

The pipeline's storm took 190 s in CI, against 68 s on release 0.3.0. How much of that is the cost of the fixes has not
been measured.

## Leads that nobody has followed

- **The log.** In one run, a follower's history was damaged during an upgrade. It was mended once its peers were
  upgraded, and nothing was lost. Until then, the leader of 0.3.0 left that damage out of its status.
- **The black-box check** failed once at a load average of about 165, where no dated grant got an answer, so that its
  planted faults had nothing to alter. Its judge found no violation in that run.
- **The log's members.** Of five nodes, one is rebooted, a second removed and a third lost, and the log waits. The manual
  covers that only if a removed node counts as lost.
- **Stalls.** Two runs of the black-box check at a load average of about 230 had gaps of 20 to 35 s in acceptance. Nobody
  has told the starved recorder from the log.
- **Backups.** One hung for over 200 s when its node was missing from `client.json`.
- **Tables.** Many components' sweeps may starve a migration: one waited 13.7 s beside 16 pools. A table without a key
  that is in a publication, and has no replica identity, was once not purged.
- **Spring.** One partition stalled after a `nack` in a cooperative rebalance, which may be Spring's own fault. A
  `commitSync()` without arguments may commit an older offset after a recovered failure or a forward seek.
- **Connectors.** An aborted close of a zip once threw although the file was saved. A delayed revoke may arrive after
  HAPI's retraction, and leave an active Consent without its grant. A Consent that is written from a commit's callback
  does not move a portal's end later if the log fails then. In Keycloak, one invalid patient id in an import stopped later
  users' notes, and deleting an app left live the unused consent of a user whom LDAP had lost. Each was read or seen once.
- **`AccountsIT` failed once on a busy machine,** and its output was not kept. It passed when it was starved to over four
  times its usual duration. Three other tests each failed once when they were starved to three or four times theirs, and
  are unchanged. `HiddenPauseIT` lost a lease that it needs throughout. `StuckIT.abortedEffectCanStillRollBack` lost its
  connection, as it does if a cancel takes over 500 ms. In `PythonIT`, a new sidecar took over 5 s for its first answer.
