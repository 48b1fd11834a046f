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

**No tester has tried** the console, `node trust`, two Keycloak nodes, or any change after cb7c4d9b.

## The second reading of changed tests

A model that wrote none of the changes read each change to an existing test. It found six files whose tests had become
weaker: two longer waits, new forms that changed a seed's draws, a refusal that another error could stand in for, and
cases that no longer ran. All were put back. It also found two caveats that had taken the place of a fix, and a third
case that the known issues lacked. It accepted that the timed classes now run alone only while their bugs stay listed.

A later reading, of the changes up to cb7c4d9b, found two more tests that had become looser. One of them showed that the
first fix for short bundles was only a warning. It also found ten known issues that had been struck off although a part
of each remained, and about 17 new refusals with no upgrade step.

The pipeline's storm took 190 s in CI, against 68 s on release 0.3.0. How much of that is the cost of the fixes has not
been measured.

## Leads that nobody has followed

- **The log.** In one run, a follower's history was damaged during an upgrade. It was mended once its peers were
  upgraded, and nothing was lost. Until then, the leader of 0.3.0 left that damage out of its status.
- **The black-box check** failed once at a load average of about 165, where no dated grant got an answer, so that its
  planted faults had nothing to alter. Its judge found no violation in that run.
- **The guard.** A revoke twice damaged a shared gzip stream over a `SocketChannel`, and later jobs failed loudly. Tasks
  from `Executors.callable` get no permit. The proxy answers 500 to an empty gzip response, and may pass a body as whole
  that was cut inside a gzip header.
- **Spring and Kafka.** A rerun in `GuardedConsumer` may get objects that the refused attempt had changed. A handler may
  ignore the futures of `asProducer()`. The record has covered no fault of PostgreSQL and no network cut.
