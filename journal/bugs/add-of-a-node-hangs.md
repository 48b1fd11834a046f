# Seen once: the adding of a node does not return

`RestartMarkTest.aNodeThatWasAddedMeanwhileCanConfirmAMark` once waited 20 s in vain for `addNode`, in a full run of the
tests. One member of three was stopped, and the log was idle. The nodes' logs were off.

The same steps then passed 243 of 243 times, with four copies on four cores and the logs on. So the cause is not known.

One guess has not been checked. The Raft library starts the newcomer's replicator and only then waits for it to catch up.
If it has caught up in between, only a further entry may end that wait, and an idle log has none. To test this, hold the
adding thread between those two steps. If it is right, the leader should append an entry while an add is pending.
