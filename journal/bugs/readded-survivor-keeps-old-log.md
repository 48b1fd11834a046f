# A survivor that is added after a restore keeps the lost cluster's log

## Who found it

An independent tester, a model, on the running programs.

## How it showed

n3 was away during a restore, and was later issued and added with its old `data` in place. It joined with the lost
cluster's state, and answered from that.

## Cause

Only the keys that the restore itself made were [marked as new](survivors-old-log-undoes-restore.md). Raft tells logs
apart by terms and indexes alone.

## Fix

`node issue` marks the keys too if the other nodes' are, so such a node refuses to start. That does not cover a cluster
that 0.3.0 restored, or the data of a cluster that has nothing to do with this one. So each node also gives its ledger's
cluster id in its probes, and the leader adds one that has entries only if that id is its own. The first version refused
only another id. A second reader, a model, pointed out that a log without a snapshot gives none, and nor does a node of
0.3.0. A tester, a model, then showed on the running programs that such a node undid accepted revokes once it led.

A member that is started on another cluster's disk is not added again, so no leader checks it. Each node therefore records
its authority's key in `data/owner`, and refuses data with another. Data of 0.3.0 has no such file, which is
[a bug of its own](member-starts-on-foreign-old-disk.md).

## Test

`RestoredClusterIT.aNodeThatHoldsAnotherClustersLogIsNotAdded`, `aMemberDoesNotStartOnAnotherClustersDisk`, and a part of
`aSurvivorsOldLogAndAChangedCopyOfTheBackupAreRefused`. All failed before the fix. The tester's script now exits
with 0.
