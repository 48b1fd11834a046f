# The known bugs, counted

A list of known issues can shrink because bugs were fixed, or because they were called limits. So a tester, a model that
wrote none of the fixes, traced each name that the README had at d8fc752b (release 0.4.0), cbeb17f3 or ec690627 to its
state at ba28850b. It read the changed tests, the manual and the entries in `bugs/`. It did not undo the fixes to see
their tests fail.

| state | of release 0.4.0's list | of all three lists |
| --- | --- | --- |
| Fixed | 39 | 62 |
| Moved to the manual as a limit | 14 | 14 |
| Remaining, and still listed | 15 | 24 |
| Remaining in part, but taken off the list | 6 | 7 |
| All | 74 | 107 |

No name left only by being renamed or merged. The list of ba28850b also had 5 new names.

## Remaining in part

Each was fixed for the case in its test, and the rest was left to the manual. That rest breaks no assumption, so these
belong among the [known issues](../README.md#known-issues). This comes from reading, and none has an expected failure.

| name | what is left |
| --- | --- |
| `failed-commit-still-revokes` | It is unchanged on a plain HAPI server, before a fleet is declared upgraded, and at a limit of holds. JPA storage [refuses Consents without the outbox's table](hapi-outbox.md#without-the-table). |
| `killed-denial-stays` | It is unchanged in the same cases. |
| `stored-consent-lacks-grant` | A plain server has no outbox, so the retry is only in memory, and a stop loses it. |
| `revoked-rows-stay-unless-purged` | `verify` asks whether a role may purge, and not whether anything does. Python purges nothing. |
| `mass-of-ends-pauses-work` | It now takes about 3 million ends. That breaks no assumption, and lists of ends on the hosts were not built. |
| `feeders-faults-cost-leases` | The fix needs UDP, and a node invites only 400 hosts a second. |
| `agent-stop-holds-receipts` | All receipts still wait for an effect on every grant, for over 80,000 open cells, or for a guard of 0.4.0. |

## Moved

Each of these had been judged to be outside the model, or no bug, before it was moved.

| name | page | why, and what was narrowed first |
| --- | --- | --- |
| `deaf-effect-ends-process` | [guard](../docs/guard.md) | Only a kill keeps the deadline. |
| `paused-worker-is-killed` | [guard](../docs/guard.md) | The same holds. |
| `starved-crowd-is-killed` | [guard](../docs/guard.md) | The same holds, and the guard's own thread no longer waits behind the crowd (`ContentionTest`). |
| `direct-effect-late-in-paused-vm` | [promises](../docs/promises.md) | It breaks the assumption on clocks. |
| `newly-slow-clock-keeps-its-lease` | [promises](../docs/promises.md) | So does this. |
| `wrong-clocks-move-end-dates` | [safety](../docs/safety.md) | A jump that the log sees now makes holds (`EndDatesTest`). Clocks that were always wrong cannot be noticed. |
| `frozen-receiver-stores-late` | [postgresql](../docs/postgresql.md) | No client can prevent it. The late copy is encrypted or purged (`FrozenBrokerIT`, `PurgeIT`). |
| `unix-socket-is-read-after-receipt` | [guard](../docs/guard.md) | The bytes are the reader's, and the receipt now waits a while (`LimitsIT`). A pipe is not drained, as was planned, since that would lose valid bytes. |
| `trust-can-lose-a-revoke` | [log-nodes](../docs/log-nodes.md) | It breaks the assumption on disks. `node trust` now refuses if a host is ahead (`LostMinorityIT`). |
| `power-cut-beside-a-dead-node` | [log-nodes](../docs/log-nodes.md) | Starting could lose a revoke. An alert now names a dead member. |
| `starved-or-slow-log` | [log-nodes](../docs/log-nodes.md) | A host that cannot confirm must refuse. |
| `new-leader-is-cold` | [log-nodes](../docs/log-nodes.md) | Receipts are slower, but true. |
| `kafka-send-is-stored-twice` | [kafka](../docs/kafka.md) | Delivery is promised at least once. |
| `old-endings-are-slow` | [api](../docs/api.md) | The answer says what it left out. |

## Fixed

Several fixes refuse what the guard cannot stop. Those that [make a hold](doubts-become-holds.md) act only once a fleet
is declared upgraded, and within the limits of holds. Native writes, former signing keys, and receipts that cannot name
some open work stay as limits beside their fixes.

| name | test |
| --- | --- |
| `absent-component-counts-twice` | `DeclaredTest.norIsItCountedTwiceInTheSignedNumber` |
| `add-of-a-node-hangs` | `LibraryContractTest.aNewcomerThatCatchesUpAtOnceIsAdded` |
| `added-node-cannot-restart` | `RestartMarkTest.aNodeThatHasJustBeenAddedCanUseItsMark` |
| `archive-is-the-only-copy` | `ArchiveTest.aSavedStateOutlivesTheLossOfTheArchive` |
| `bare-effects-second-task-reads-any-row` | `JobsIT.evenOnAPoolOfTheJdk` |
| `bulk-revoke-refuses-grants` | `AdmissionTest.aBulkRevokeLeavesRoomForAGrant` |
| `busy-recurring-task-holds-offset` | `OffsetsIT.norDoesItHoldTheOffset` |
| `catch-up-names-work-in-every-receipt` | `ReportsTest.andSoDoesOneWithThousandsOfStaleTickets` |
| `copied-file-revokes-again` | `BulkResultsIT.aCopyUnderAnotherNameEndsNoLaterConsent` |
| `crowded-host-kills-component` | `SocketQueuesIT.searchForDescendantsThatOutlastsTheAbortEndsThemAndNotTheComponent` |
| `csv-download-omits-in-silence` | `BulkExportIT.aReaderThatTakesNoTrailersIsToldOfAPatientWhoIsLeftOutLater` |
| `declared-output-passes-after-revoke` | `LogsIT.declaredFileTakesNothingFromWorkThatIsRevoked` |
| `exceptions-flag-reaches-handler` | `BlankFailuresTest.aCopyHasNoFlagThatMayBeAPatients` |
| `exited-childs-socket-drains` | `SocketQueuesIT.childThatWouldExitWithBytesInASocketCannotConnect` |
| `export-leaves-hidden-copy` | `PendingFileTest.aCrashLeavesNoCopy` |
| `forgotten-file-revokes-again` | `BulkResultsIT.aFileThatAnotherTokenRepeatsEndsNoLaterConsent` |
| `grown-cluster-keeps-old-quorum` | `SigningKeysTest.aClusterGrowsOnlyUnderKeysThatNeedItsNewMajority` |
| `hand-over-leaves-components-out` | `ReceiptGapsTest.aComponentIsListedWhileItsHostIsBetweenTwoAgents` |
| `held-job-blocks-its-partition` | `GuardedQueueIT.heldJobsBlockNoOtherKeyAndOutlastRestarts` |
| `hidden-call-keeps-revoked-value` | `EscapesIT.norDoesACallWhoseNameIsComputed` |
| `import-is-timed-by-two-clocks` | `KeycloakGrantsIT.aFastClockEndsNoNewerGrantOfAConsentFromBeforeTheProvider` |
| `interceptor-sees-null-for-revoked-job` | `GuardedQueueIT.anInterceptorIsShownNoRevokedOrHeldJobAsADeletion` |
| `kafka-keeps-revoked-records` | `GuardedQueueIT.aRevokedRecordCannotBeReadFromItsTopic` |
| `keycloak-grant-without-consent` | `KeycloakGrantsIT.aConsentThatFailsToCommitLeavesNoGrant` |
| `keycloak-read-lists-revoked-scope` | `KeycloakGrantsIT.aReadOfAConsentListsNoRevokedScope` |
| `kill-is-guessed-from-the-time` | `ReportsTest.aKillIsNamedThoughTheGuardFrozeBeforeItTookItsLastLease` |
| `large-export-holds-every-receipt` | `FileExportIT.finishingALargeFileHoldsNoOtherGrantsReceipt` |
| `lasting-call-lands-after-receipt` | `PlainConnectionsIT.aPlainConnectionsCallThatNoRollbackUndoesIsNotMadeAfterTheReceipt` |
| `later-page-rollback-hides-effect` | `GuardCoreTest.laterPageOfTheSlotThatGoesBackHidesNoEffect` |
| `ldap-deletion-goes-unseen` | `KeycloakGrantsIT.aUserWhoLeavesTheDirectoryLosesTheirGrantsUnasked` |
| `library-passes-for-application` | `LibraryCodeTest.libraryOfTheSameOrganisationIsNotTakenForTheApplication` |
| `logs-pass-after-revoke` | `LogsIT.log4jTakesNoTextFromWorkThatIsRevoked` |
| `mapped-write-passes` | `WaysOutIT.onlyADeclaredFileIsMappedForWriting` |
| `mapper-cache-serves-revoked` | `ChartsIT.myBatisWithoutTheStarterServesNoRevokedRow` |
| `member-change-voids-restart-mark` | `RestartMarkTest.aNodeThatWasAddedMeanwhileCanConfirmAMark` |
| `member-starts-on-foreign-old-disk` | `RestoredClusterIT.aLoneNodeDoesNotStartOnTheOldDiskOfARestoredCopyOfItsCluster` |
| `mistyped-withdrawal-passes` | `EdgesTest.anIdThatWasNeverIssuedIsNotCalledWithdrawn` |
| `moved-partition-loses-refused-task` | `JobsIT.aJobWhoseTaskIsRefusedAfterItsPartitionHasLeftIsNotCommitted` |
| `observing-misses-table-refusals` | `SetUpIT.anObservingGuardReportsWhatTheLibraryWouldRefuse` |
| `old-kernel-keeps-stuck-components-child` | `LimitsIT.childIsRefusedOnAKernelThatCouldNotEndItAndTheObservingModeSaysSo` |
| `own-error-handler-quotes-another-grant` | `JobsIT.anErrorHandlerOfTheApplicationsOwnIsToldNothingOfAnotherGrantsRow` |
| `plain-commit-appears-after-standby-wait` | `PlainConnectionsIT.aCommitThatWouldWaitForAStandbyDoesNotAppearAfterTheReceipt` |
| `plain-statement-lands-late` | `SelfCommitsIT.nothingThatTheNetworkHoldsUpLandsAfterTheReceipt` |
| `readers-own-data-outlives-its-grant` | `ChartsIT.whatAReaderWritesIntoAStoredRowEndsWithItsGrant` |
| `rebalance-refuses-tasks-of-kept-partition` | `JobsIT.butNotOneWhosePartitionStaysThroughARebalance` |
| `refused-change-discards-job` | `OffsetsIT.aJobThatTheStarterRefusesIsKeptUntilItsListenerIsMended` |
| `refused-denial-leaves-access` | `WithdrawnAccessIT.aDenialThatIsRefusedStillStopsTheAccessThatItCovers` |
| `replacement-loses-its-shield` | `HapiCommitsIT.anotherWriteDuringAReplacementEndsNothingThoughTheLogHasMissedAVersion` |
| `restamped-permit-undoes-denial` | `WithdrawnAccessIT.aRestampedCopyThatWasNeverLoadedUndoesNoDenial` |
| `restamped-permit-undoes-revoke` | `WithdrawnAccessIT.aRestampedCopyThatWasNeverLoadedUndoesNoRevoke` |
| `revoke-empties-shared-zip` | `DeferredOutputIT.zipFileSystemRefusesASecondSetOfTicketsAndSoLosesNothingToItsRevoke` |
| `revoked-child-blocks-foreign-parent` | `KeysIT.aParentThatCannotClearItsRevokedChildrenNamesTheRemedy` |
| `revoked-child-blocks-key-change` | `ValidWorkIT.aRevokedRowHoldsBackNoChangeOfItsParentsKey` |
| `setuid-worker-cannot-write` | `PythonIT.aWorkerThatIsNotDumpableCanWrite` |
| `split-export-costs-tickets` | `WithdrawnAccessIT.aReplacementInALaterRunKeepsTheGrantsTickets` |
| `status-omits-unknown-table` | `HostTroubleTest.theStatusNamesItAlsoIfTheRegistryLacksIt` |
| `undated-write-grants-again` | `KeycloakGrantsIT.aListThatIsWrittenBackLateWithoutItsDateGrantsNoRevokedScopeAgain` |
| `unordered-withdrawal-leaves-access` | `WithdrawnAccessIT.aWithdrawalThatCannotBeOrderedStillStopsAccess` |
| `unseen-notify-is-dropped-quietly` | `NotificationsIT.whenWhatNoLockShowsNotifies` |
| `unused-consent-ends-newer-grant` | `KeycloakGrantsIT.anImportedConsentThatNoTokenHasUsedTakesNoNewerGrantWithIt` |
| `withdrawals-fill-up` | `SettingsTest.earlierWithdrawalsLeaveRoomForAnother` |
| `word-in-insert-is-taken-for-table` | `EscapesIT.norIsAnyOtherWriteThatNamesItsTable` |
