# The last checks before 0.6.0

A model that had written none of the commits after 93a368be made these checks. The whole build, with Error Prone and the format check, passed at 606caa41. Those checks passed again at 4ed02096 for `deploy/dist` and the modules that it needs.

## Changed tests

It read every change to an existing test, model or judge from 93a368be to 57963a29.

| What changed | Verdict |
| --- | --- |
| `ClientFailoverTest.revokesGoAheadOfOlderCallsThatWaitForTheWindow` | A revoke no longer waits for another call's answer, and the test demands that. With the queue's priority taken out, it fails. |
| `aRevokeThatWaitsForItsWindowStillGoesAheadOfOlderCalls`, which took over the wait | It showed only that the older call stays back. It now also shows that the revoke leaves first. |
| `ErasureIT.aCleanStatementKeepsItsMarkEvenIfAnotherHasGoneFurther` | **It was weaker,** since `isEqualTo` had become `contains`. It now names both marks, and passed ten runs. |
| The simulator's `TableExcuse` | Stricter. Its time runs from the last lease and not from the refusal, ends with the next lease, and no new agent renews it. |
| `SharedEntriesTest`, now `OneBeatTest` | Two tests and one assertion went with the shared entries. Those of the answers stay. |
| `KnownIssuesTest` | It holds the manual's page to what it asked of the README, and checks the README's five too. |
| `WrongClocksTest.anEndDuringARestartIsRevokedAtOnce` | Its two hours became eight minutes. A second case keeps the two hours and the revoke, and expects the doubt that the product now has by design. |
| `OneNode.skip` | It leaps five minutes at a time. A long stop is tested through `restart`. |
| `time.pml` | Stricter. Boot clocks drift, and two more wrong rules must fail. |
| `MixedReleasesTest.anEndInDoubtIsNotRevokedBeforeTheFleetIsDeclaredUpgraded` | It is no longer an expected failure, and keeps its assertions. |
| `ConsoleBreachIT` | Stricter. The report must be named after its bundle. |
| `SummariesTest` | 02e55d38 had raised a silent host's wait from 500 to 600 ms, and left this test behind. It now allows 610 ms in place of 510, and gains a lower bound of 540. |
| The others | They follow new names, or only gain assertions. |

## Product changes

It read 06665793, edc018e7, f21163c4, 297f633d, df6c9a26, 4fec2f8f, 3b4c7b21, be02bc94, 6f29a957, 84a2f976, 6f79ccfe and c1244fa2, and found no bug. These costs come from reading, and were not measured.

- While a client's window of revokes is quite full, its other calls wait too, though their own window has room. A test demands that order.
- The leader refuses grants beyond their reserve while a large batch of revokes waits. Since edc018e7, such a batch waits more often.
- Release 0.5.1 could leave an unconfirmed cell at 5 modulo 8, which 0.6.0 reads as a second hold. A further recovery may then hold that grant needlessly. That loses no data.

## The README's commands

The first six commands, `demo` and the `Importer` ran in three places, each in a network namespace of its own. The `Importer` wrote its file under a live ticket, and printed `REVOKED` after the revoke.

| From | Commit | First `up`, on four busy cores |
| --- | --- | --- |
| A fresh clone | 33054f0b | 117 s |
| A shallow clone of a `file://` URL, in a directory with a space in its name | 33054f0b | 79 s |
| The archive | 606caa41 | 25 s |

Nothing failed, nor did it when the first clone was pulled to 4ed02096 and run again. Maven's libraries had been downloaded before, and `.ci/run` and `bin/test` were left to the CI. The README now says that the example prints two warnings, and that the archive has no tests.

## Data of earlier formats

These tests open stored samples, and all passed.

| Commit | Release | The log, in `server/log` | Protected tables, in `OwnersIT` |
| --- | --- | --- | --- |
| dabdf0c | 0.1.0 | `StoredCellsTest.aSnapshotOfTheFirstReleaseOpensWhole` | |
| 0e5b84c | 0.1.0, second build | `UpgradeTest.everyTicketAndReceiptStaysAsItWas` | |
| 60f61fd6 | 0.2.0 | `UpgradeTest.soDoThoseOfTheSecondRelease`, `EndingsTest` | `aTableOfTheLastReleaseIsUpgradedWhileItsComponentsRun` |
| 4dee7f3c | 0.3.0 | `UpgradeTest.soDoThoseOfTheThirdRelease` | `aTableOfVersion2IsUpgradedByTheScriptAlone` |
| d8fc752b | 0.4.0 | `UpgradeTest.soDoThoseOfTheFourthRelease` | `aTableOfVersion3IsBroughtUpToDate` |
| c3e92095 | 0.5.0 | `UpgradeTest.soDoThoseOfTheReleasesWithHolds` | `aTableOfALaterReleaseKeepsItsRowsAndHidesTheRevokedOne` |
| 04dc6709 | 0.5.1 | The same | The same |

Both samples of 0.1.0 name only the release. The table assigns them by when they were committed, one before 0e5b84c and one after.

The samples leave out Raft's files, the keys and the agent's directory. So each of the seven commits was also built and run: `up`, two grants, a revoke, its receipt's export, and `down`. The archive of 606caa41 then started on that
directory. Every time, the old receipt verified under the old key, and so did a new export of it. The live ticket was unchanged and worked in a guard, the revoked one was refused, and a new revoke got receipt 2.

The nodes of both builds of 0.1.0 first refused to start, and asked for `node claim`. That is a step in the changelog of 0.5.0, and they started after it.

## The full CI

It passed on a clean clone of ee48a486, with 6,542 tests. That took 57 minutes, since the machine was about half as slow again as usual, so there was no time for a second run. The later commits change three refusals' words,
the condition of one log line, an alert's text and two tests. The build with lint, and the jobs near those changes, were run on them.

## Repeated code

A search for repeated runs of six lines in what has changed since 04dc6709 gave 169 pairs, of which 157 are alike only in shape. The 25 longest are mostly declarations of options and messages, and tests' set-up. None was merged this late.
