# Fixed: the adding of a node does not return

`RestartMarkTest.aNodeThatWasAddedMeanwhileCanConfirmAMark` once waited 20 s in vain for `addNode`, in an idle log. The
same steps then passed 243 of 243 times.

SOFAJRaft 1.4.1 starts the newcomer's replicator, and only then listens for it to catch up. If it has caught up in
between, only a further entry ends that wait. The library's main branch has since added a check, which no release has.

The adding thread's requests are now held back until `addPeer` has returned, so no answer can come first. Appending an
entry while an add is pending was the first idea, but this module has no entry that every replica would ignore.

`LibraryContractTest.aNewcomerThatCatchesUpAtOnceIsAdded` holds the thread between the two steps. It timed out without
the fix.
