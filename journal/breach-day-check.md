# A breach day, checked by a stranger

A model that had read only the manual ran the whole day at 606caa41, and read no source until it was over. [The first run](a-breach-day.md) was by
a model that knew the code.

## The set-up
`fenceline up` gave three log nodes and an agent on four cores, which a build shared for half of the day. A witness, a transmitter of Shared Signals, a
`watch` with a confined token, and `fenceline purge --store` on PostgreSQL 15 ran as processes of their own.

A script made 144,487 grants of 60,015 patients to three apps, with names such as `=SUM(A1)`, `007` and `a,b` among them. Eight threads then granted, revoked grants, pairs and
whole patients, and held and lifted patients, at about 130 calls a second. Each owned its patients, so the script's record had every patient's calls in their true order. A
checker worked out from that record alone what each list, stream and table must hold.

## The day, by the command
| Step | Fault | Result |
| --- | --- | --- |
| Preview the app, hold it, and save the hold's list | | The 71,782 rows were the record's. |
| Revoke and bar under a case, beside 79 other revokes of that case | The leader was killed as the command ran. | It ended 70,347 grants, and the app got no grant afterwards. |
| Save the case's list, with a witness | The next leader was killed after 2,825 rows. | The 70,408 rows were the record's, each under its receipt. |
| Follow the stream with the app's confined token | All three kills | It had the record's 6,937 events in order, with no repeat and none of another app. |
| Push to one receiver that fails one call in 500, and let another poll | All three kills | They got the record's 6,937 and 4,622 events, and each signature was good. |
| Purge a table of 28,896 rows, and state it | All three kills | Just the 13,737 rows of live grants were left. |
| Leave a second store silent, and then state it by the command | | It was overdue with status 4, and then erased. Another's store and a future position were refused. |
| Save the bundle with its report of erasure, a witness and a kept checkpoint | The third leader was killed as the command ran. | Both verifiers passed the files, and the command did so with no network. |

Each of the 11,896 other revokes also ended as many grants as the record says. The first and third kills were timed by a delay, so they may have come just before the request.

## The day, in the console
Headless Chromium then did the day for a second app, at a follower and under the same load: preview, hold, bar, list, erasure and bundle. The leader was killed during
the list, which went on. Its 35,355 rows were the record's, as were the 35,667 of the hold's list, which the command saved afterwards. `fenceline verify` passed the
console's three files.

The issue asks for one proof. The day ends with one bundle and the report beside it, which one command saves and one verifies. The list is a further file with its own proof.

## Variations
These came after the source had been read. Each ran once.

| Tried | Result |
| --- | --- |
| A case of 450,000 revokes from a bulk file, under the load, with a witness and a kept checkpoint. The leader was killed after the first part. | `bundle` took 31 s for 9 parts and 9.9 MB. `verify --rows` passed it in 19 s. |
| Twelve readers with four tokens at one node, near the head and far behind, with three sizes of page, beside three lists | All 176 readings of four ranges agreed, and so did the lists. |
| A patient, an app, a scope and a case in decomposed Unicode, through a confined token, the stream, holds, lists, the bundle and the report | All were read as the log spells them. |
| `pg_restore --clean` of the whole database while the purger ran | The store was reset. |
| A partition with revoked rows was attached. | The rows were purged, and the store was not reset. |
| All nodes were started on empty disks by mistake, and then on their own again. | A receiver got a gap of unknown cause each time, and then its history began again. |
| A recovery from a backup that lacked two revokes of a case | The old cursor was refused, and a receiver got the gap and the hold. Both stores' statements were void, and the purger stated its own again. The first case's list and the hold's were the same to the byte. |
| Of 20,000 held grants, two thirds had end dates around the hold's revoke, and the leader was paused for 5 s meanwhile. Then 870 were granted and revoked again. | Each grant was either among the stream's 10,017 ends or on the revoke's list, and none on both. The hold's list and the second revoke's were right. |
| An older report from the console, beside the bundle of a case that had grown | **It passed.** [That is fixed](bugs/consoles-report-is-not-held-against-its-bundle.md). |

## Where the manual misled
No step of the day failed by the manual's fault. It had left out these things. The first two were bugs, and it now says the others:

- `verify` named a recovery's gap for a case's bundle, and not for its list, which it called exact. [That is fixed](bugs/cases-list-is-called-exact-after-a-gap.md).
- An attached partition did not count as a restore. [That is fixed too](bugs/attached-partition-is-not-noticed.md).
- A later statement with exceptions takes back no clean one, so a correction needs a reset. This is from reading `Stores`.
- The error for a lost cursor says where to go on, but `watch` ignores `--after` while its cursor's file exists.
- `verify --checkpoint` refuses a list in the same call.
- `purge --owner` is not the store's owner, though the example gave both one name.
- A misspelt app has an empty preview, with status 0.

## Not tried
A guarded writer racing the purge, a Spring or Valkey store, a list over archived history, a restore of the log, cut-off nodes, the renewal of a long-running
process's token, and a receiver by another author.

## An earlier run of the same day
Another model had done this some hours before, and its account was lost. These finds of that round had been fixed by 606caa41:

- [Two tokens' readers raced in the stream](bugs/two-tokens-race-in-the-stream.md).
- [A witnessed bundle did not verify once a store was declared](bugs/witnessed-bundle-fails-beside-a-store.md).
- [`verify` said too much of a case](bugs/older-erasure-report-passes-for-the-case.md).
- [A receiver whose app was spelt in decomposed Unicode was told nothing](bugs/receiver-in-other-unicode-hears-nothing.md).
- [The restore of a dump was not noticed if a sweep fell within it](bugs/slow-restore-of-a-table-is-not-noticed.md).

That list is pieced together from the commits. [A crash that could undo stated deletions](bugs/crash-undoes-stated-purge.md) was found by reading in the same round.
