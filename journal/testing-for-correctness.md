# Independent testing for correctness

## The problem
Release 0.3.0 passed 2,594 tests, and an hour of independent testing found about 160 bugs in it. Tests that the author of
the code writes share the author's blind spots, and fixes cause bugs of their own. So testers who have the promises and
the known bugs, but no account of what is thought safe, try the real programs. All of them are models. Each find is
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

Several of these finds were caused by the fixes, and one of those was a leak. **No tester has yet tried** the fixes of the
guard, Spring and Kafka, Consents and Keycloak, receipts and the console, or the later fixes of the log and the tables.

## The second reading of changed tests

A model that wrote none of the changes read each change to an existing test. It found six files whose tests had become
weaker: two longer waits, new forms that changed a seed's draws, a refusal that another error could stand in for, and
cases that no longer ran. All were put back. It also found two caveats that had taken the place of a fix, and a third
case that the known issues lacked. It accepted that the timed classes now run alone only while their bugs stay listed.

Two later changes have had no second reading. `HostIT` hands its other threads their tasks outside the permit, since such
tasks now belong to a begun effect. The pipeline's storm notes each row's version when it is written, since the purge
fires no trigger. That storm took 198 s on a busy machine, against 68 s before on a quiet one. How much of that is the
cost of the fixes has not been measured.

## Leads that nobody has followed

- **The log.** In one run, a follower's history was damaged during an upgrade. It was mended once its peers were
  upgraded, and nothing was lost. Until then, the leader of 0.3.0 left that damage out of its status.
- **The black-box check** failed once at a load average of about 165, where no dated grant got an answer, so that its
  planted faults had nothing to alter. Its judge found no violation in that run.
