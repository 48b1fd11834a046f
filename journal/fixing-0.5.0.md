# Fixing the bugs of 0.5.0

Six owners each took one part, worst bugs first. Three testers looked for new bugs in c3e92095 meanwhile, and three more
then tried to break the fixes. All were models. They shared 32 cores, at a load of 30 to 130, so nothing here is a timing
but [the section on cost](#what-the-fixes-cost).

## What the testers found

| code | part | finds |
| --- | --- | --- |
| c3e92095 | The core | 3 stops. Four records had 82,344 requests, 145 faults and no violation, with full disks, lost unsynced writes, five nodes in sites and reused numbers |
| c3e92095 | Clients and connectors | 5 leaks, 1 loss and 2 stops |
| c3e92095 | The operator's tools | 5 losses or risks of one, 2 stops and 1 small fault |
| 05faaa1f | The fixes of the log and recovery | 3 regressions. An upgrade from 0.5.0 under load had no violation in 32,267 requests, of which about 10,000 got no definite answer |
| 05faaa1f | Those of tables, the guard and the sidecar | 7 regressions, all mended |
| cb28f898 | Those of Spring and Consents | 2 regressions. Kafka, keys, caches, Keycloak, HAPI and bulk files were not reached |

Twelve regressions in half an hour is the main lesson. Each of those fixes had a test, and its bug's script held. Most of
the regressions were valid uses that a wider refusal or a new lock now caught.

A further model read every change to an existing test. It found two that had become laxer, and both are strict again: the
black-box judge passed an accepted revoke that was stored as a lift, and `AuditorIT` took either of two exit statuses.

## A second pass

| code | part | finds |
| --- | --- | --- |
| 1fbf00c7 | A record of the core, with an upgrade, tables and a recovery | 4, of which 2 were regressions. Four runs had about 155,000 requests and 168 faults, and lost no revoke or row. One run's checker of ends was wrongly applied to old nodes, and not all of its complaints were traced |
| 1fbf00c7 | Kafka, keys, JPA and caches | 7, of which 3 were regressions |
| 1fbf00c7 | Consents, Keycloak and bulk files | 12, of which 9 were regressions at least in part |
| 93b92afa | The next fixes of the log, tables and the sidecar | 6, all in those fixes |
| 7e6ea785 | Those of Spring, the guard and Kafka | 6, all in those fixes |
| 7e6ea785 | Those of Consents and Keycloak | 8 |
| 42e657ae | Those of recovery and backups | 1. Most were not reached. A second report was of a role that the manual already demanded |

The first pass's untested fixes so hid 14 more regressions, and the second pass's fixes brought their own. Every change
that added state or a rule gave a tester something. The last mends have had no tester.

## Fixes that were left to try

A model that wrote none of them read the argument behind each of 25 open losses, leaks and wrong answers. It ran nothing,
and judged eight without reading their code.

It agreed that no fix is possible for `restored-memory-skips-the-gate`, `direct-effect-late-in-paused-vm`,
`unix-socket-is-read-after-receipt`, `cluster-key-forges-proofs`, the rings in `backup-lacks-directory-and-rings`, and
most of `recovery-misses-some-holds`. It saw nothing new after the failed attempts at `dump-of-one-table-is-empty`,
`refused-bytes-leave-with-next-patient`, `proxy-delivers-after-receipt`, `enable-on-stored-name-leaves-no-trace` and
`stuck-sender-outlives-its-watchdog`. For the others it found a design, even where their entries say that there is none.
Most would mend only a part.

| bug | design | what came of it |
| --- | --- | --- |
| `log-line-lands-after-receipt` | Flush the appender under the line's permit | Built, and narrowed |
| `new-consent-meets-held-withdrawal` | Have the hold raise the epoch, and its revoke leave it | Not built, since an epoch must count revokes |
| `receipt-omits-plain-topics` | Declare the topics before the guard registers | Fixed in another way, as that would break existing programs |
| `retention-removes-kept-job` | Without a ring, seal copies with a key in the group's offset | Built, and narrowed |
| `commit-visible-before-durable` | Wait at a broken key, and after psycopg's `stream` and `copy` | Built, and narrowed |
| `library-cache-serves-revoked` | Refuse fills of Ehcache and cache2k too | Built, and narrowed |
| `remote-write-lands-after-receipt` | Refuse a write to a network file system | Narrowed by a sync instead |
| `stored-consent-lacks-grant` | Search the provider by patient | Built, and narrowed |
| `killed-agent-saves-no-table` | Keep the table on a disk by default | Built, and narrowed |
| `lost-ticket-can-count-as-revoked` | Revoke an app grant by grant while its recovery is closed | Narrowed by putting ends off instead |
| `wrong-clocks-move-end-dates` | Keep the last reading across a restart within one boot | Built, and narrowed |
| `jump-that-a-follower-saw-revokes-early` | Hold a silence's ends until every member has been heard | Fixed |
| `doubt-is-not-held-before-upgrade`, `failed-commit-still-revokes` | Keep a place at the limit of holds | Built, and narrowed |

## A third pass

| code | part | finds |
| --- | --- | --- |
| 5f0d401b | A record with Kafka, Consents and keys | 1 loss, from reading. Three runs had 59,768 requests, 52,048 jobs and 22 destroyed keys, and its checker found no violation. **One run lost 40 jobs to compaction,** which the checker put down to known issues. 32 revoked jobs were removed with no report |
| 5f0d401b | The core and the operator's tools | 3 leaks, 3 wrong answers and 2 others. No revoke was lost in 44 changes of members and backups under faults |
| 5f0d401b | Clients and connectors | 2 losses, 5 leaks and 2 others |
| The first fixes | The log and recovery | 3 losses and 1 wrong answer, of which 2 were regressions |
| The first fixes | Spring, the guard and tables | 1 loss, 2 leaks, 1 wrong answer and 1 other, of which 2 were regressions |
| The first fixes | Kafka, receipts and Consents | 2 losses, 1 leak and 1 wrong answer, of which 2 were regressions at least in part |

A second tester found the record's check of sends and puts in a hold less strict than the promise. It could not decide
one of 27,759 calls. Two reviewers read the changes to existing tests, and found `MembershipTest` and a case of
`tables.py` laxer. Both are strict again. The fixers were at first told the wrong module to build for `build/lib`, so
some of their runs of real processes used old jars.

Of the first testers' scripts, 96 held on 5f0d401b and 92 others on the first fixes. Two did not reach their checks.
`keycloak-rename-survives-refresh` takes a held grant for a live one, and a copy that tells them apart holds. The other
is [explained in its file](bugs/later-part-posts-revoked-parent.md).

## A fourth pass

| code | part | finds |
| --- | --- | --- |
| 8a05c25f | The core, and upgrades under load | 1 loss, and [a regression that split the nodes' ledgers](bugs/revoke-under-older-hold-splits-ledgers.md) after an upgrade. Four records had 174,992 requests and no wrong answer, but their checker passed the run in which every host lost its lease for good |
| 8a05c25f | Clients and connectors | 1 loss and 3 leaks |
| 8a05c25f | The operator's tools | 2 losses and 1 other |
| a734c9eb | The next fixes of clocks and recovery | 2 losses, 1 leak and 1 stop, all regressions |
| a734c9eb | Those of Kafka and the census | 3 losses, and 1 small regression |
| a734c9eb | Those of Spring, Consents and the Python purger | 2 losses and 1 leak, of which 1 was a regression |
| The mends of those | Spring, the census, recovery, Keycloak, Consents and clocks | 2 losses and 1 leak that were older, 1 small gap, and 1 stop that was a regression |

Five of those regressions were first found by reading, while the CI had the machine. Two fixes of the third pass
had made a promise weaker. The key of spare copies in a group's offset was taken out again, and the exception for ends
that are only held became two known issues. A reviewer read every change to a test in this pass, and found none laxer.

## The record's last check

A tester ran each of these once on a734c9eb, at a load of 50 to 120. The mends after that commit had no such run.

| run | requests | faults | planted violations caught |
| --- | --- | --- | --- |
| An upgrade from 5f0d401b, with holds | 60,082 | 5 | 20 of 20 |
| An upgrade from 0.5.0, with holds | 55,660 | 5 | 20 of 20 |
| An upgrade from 0.4.0 by way of 0.5.0, and a restore | 119,604 | 5 | 14 of 14 |
| Kafka, tables, Consents and keys | 20,269 | 55 | 28 of 28 |
| The same, with more faults of Kafka | 23,033 | 80 | 28 of 28 |
| A recovery from a backup | 72,098 | 52 | 27 of 27 |
| Every kind of request, and a restore | 62,524 | 37 | None was planted |

No run broke a promise, and no upgrade refused valid work. The checker first reported five late spare copies in the
fifth run. It had confused two partitions' records of the same offset and millisecond. It now tells them apart, and
catches a planted late copy. A second model read that change. As a control, an upgrade to a build without the fix of
[the split ledgers](bugs/revoke-under-older-hold-splits-ledgers.md) gave 14,940 violations.

Under random faults the check of refusals is weak, since any fault excuses one. The runs had no five nodes, sites, full
disks, Spring, Keycloak or HAPI, and no Kafka or tables across an upgrade or a recovery.

These leads were not followed up:

- `recover confirm` once stopped with an error at a patient's limit of holds, and left that patient's other doubted
  grants live.
- By the code, a guess about the clocks in a backup outlasts a recovery for its whole day, and a member that returns
  under a guess may count one step twice.
- An unconfirmed grant that its app's revoke had ended was twice still refused by the recovery's hold when it was
  granted anew.
- `hold revoke` of a bar once lifted that bar, and said only that nothing had ended.
- By the code, each hole in a compacted Kafka topic now needs the controller, so its loss may stop such partitions.

## The mends that were taken out

The last full run, on 37e5870b, failed one test, and there was no time for another. So the code and the tests went back to
those of a734c9eb, which had passed. Only the README's known issues, the page on performance and this journal are newer.

That took out tested mends of Spring's plain tasks and streams, the clocks, the census, recovery, Keycloak, Consents and
key files, and the expected failures of the last finds. Five of the bugs that they mend are regressions in a734c9eb, and
three of those lose data. To bring them back, restore every path but this journal from 37e5870b, mend `ClientsIT`,
and run the CI. That was done first thing for 0.6.0.

## Full runs of the CI

| commit | time | passed | failed |
| --- | --- | --- | --- |
| 637379fd | 29.0 min | 5,430 | `SimulatorTest`, from [a fix that was then undone](bugs/lifted-hold-says-work-stopped.md), and `PythonIT`, from [a stall of the product](bugs/burst-stalls-local-api.md) |
| 1fbf00c7 | 28.5 min | 5,438 | None |
| 1fbf00c7, on another machine | 28.9 min | 5,437 | `RestartMarkTest`, most likely from [a race in the product](bugs/stop-just-after-start-voids-mark.md) that 347 plain loops did not meet |
| 3e79cafd | 28.2 min | 5,701 | `DamagedDiskIT`. It demanded a loss from a fault that hit a tile, which is now computed again. That fault must now lose nothing, and the old assertions apply to a fault in the records |
| 5f0d401b | about 30 min | 5,706 | None |
| 5f0d401b, on another machine | 28.0 min | All | None |
| 221a5559 | 33.6 min | 5,856 | Six jobs, for the five reasons below |
| d0f17fe9 | 3 min | None ran | The check of formatting, for one comment that was too long |
| 8a05c25f | 33.9 min | 5,883 | None |
| 8a05c25f, on another machine | 34.3 min | 5,882 | `RestartMarkTest`, from [a race in one expected failure](bugs/expected-failure-passes-after-hand-over.md) |
| a734c9eb | 32.4 min | 5,941 | None |
| 37e5870b | 30.8 min | 5,996 | `ClientsIT`, from [a port that the test reused](bugs/declared-port-is-reused-in-test.md) |

- The black box's judge [did not know format 5](bugs/lifts-receipt-says-work-stopped.md).
- The acceptance test `LimitsIT` compared a full receipt with a compact one, which has gained a field. It now compares
  both in their compact forms.
- `ProxyIT` allowed 12 MB for the kernel's buffers around nginx, and the reader got 23.8 MB. Linux may grow one of them
  to 32 MiB, which is the inferred cause. The test now measures those buffers, and allows 1 MB more.
- `LostMinorityIT` killed the nodes once an agent had printed that it serves, which comes before it has heard from any.
  The agent's log fits that. The test now waits for a lease.
- `KnownIssuesTest` found two outdated entries in the README, on both versions of Java.

A further model found those four replacements as strict. It thinks that the judge could still fail a sound receipt of
format 5, if its only freed work is that of a component outside its registry.

The branch that had 0.5.0's last fixes was lost, so its three failed jobs could not be traced. None of them failed here.

## An upgrade from 0.4.0

The black box's plan `one-upgrade` took real nodes, feeders, agents, guards, data sources and consumers of 0.4.0 to
3e79cafd under load, with a node killed during a burst, and then restored a backup. It had 20 cores. The judge found no
violation in 41,557 revokes and 63,932 effects, and caught every doctored copy of the record. One component of 0.4.0 was
killed during that burst, which was not traced. Some of its effects ignore aborts on purpose. Two earlier tries, at a
load of about 70, got no verdict. The plan is not part of the CI, and has not been run from 0.5.0.

## What the fixes cost

The drill `small-storm` ran on c3e92095 and 5f0d401b in turn, three times each, on a machine that ran nothing else. These
are the times until a receipt was complete.

| commit | median, ms | p99, ms |
| --- | --- | --- |
| c3e92095 | 7.4, 7.0, 7.4 | 26.8, 23.6, 23.8 |
| 5f0d401b | 7.0, 7.6, 7.4 | 29.4, 32.2, 32.8 |
| c3e92095, on another such machine | 7.4, 7.4, 6.6 | 23.7, 21.5, 19.9 |
| a734c9eb, in turn with those | 7.1, 6.8, 6.8 | 28.8, 21.9, 25.7 |

The median is unchanged, and the p99 was worse in all six pairs. Its cause was not looked for.

`EffectsBench` and `InterceptionBench` ran in the same way. The last three rows give the range of nine JVMs.

| | c3e92095 | a734c9eb |
| --- | --- | --- |
| A direct effect, µs | 3.16, 3.53, 2.91 | 3.11, 3.55, 2.81 |
| A logged line in a unit of work, µs | 0.21 to 0.23 | 3.1 to 3.6 |
| The memory that an intercepting guard adds, MB | 61 to 63 | 89 to 93 |
| Its time to open, ms | 695 to 931 | 795 to 1,028 |

A line now takes a permit, [so that it cannot land after a receipt](bugs/log-line-lands-after-receipt.md). No benchmark
has a future's stage, which also does more.

`RatesBench` and `TableBench` ran on c3e92095 and 221a5559 in the same way, on 32 cores with PostgreSQL 15. Each figure
is one run's share of the rate without Fenceline, in percent. A limit of 245 s cut the first benchmark's runs short, so
its ward cases ran apart.

| case | c3e92095 | 221a5559 |
| --- | --- | --- |
| Spring, one row | 78, 79, 74 | 78, 78, 80 |
| Spring, twenty rows | 71, 73, 74 | 70, 70, 73 |
| Spring, a listener that saves and sends | 49, 46, 47 | 44, 45, 46 |
| Spring, a ward's search | 77, 78, 78 | 72, 80, 76 |
| A point read | 71, 73, 72 | 69, 70, 72 |
| One insert | 60, 62, 60 | 59, 61, 61 |
| One update | 60, 64, 61 | 60, 63, 62 |
| 100,000 rows, streamed | 42, 43, 49 | 45, 40, 40 |
| 100,000 rows, at once | 46, 51, 48 | 51, 49, 35 |

Only the listener's cost is beyond the spread between runs. Its service used 848 to 987 µs of processor time for a job,
and then 1,007 to 1,247 µs. In a later pair, the listener's share was 44 to 48% on c3e92095 and 44 to 49% on a734c9eb, so
even that may have been noise. The sidecar, FHIR, Keycloak, Python and `grant --file` were not timed.
