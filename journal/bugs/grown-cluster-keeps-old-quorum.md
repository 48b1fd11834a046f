# K24: a cluster that has grown keeps its old quorum

## Who found it

A reader of the journal and the manual of release 0.3.0, a model.

## How it showed

After growing from three nodes to five, two nodes' keys still make a proof that verifies.

## Cause

Each key's endorsement states the quorum of its time.

## Fix

`node add` refuses a member that would make the signers a minority, by the key of the node that takes the call. So three
nodes become five only after a rotation. Half may sign, so that a node can be added before the one that it replaces goes.

The first plan was to have `node issue` ask whether it adds or replaces, and rotate. That was dropped unbuilt: it adds a
question to every replacement, and new keys in the cluster's directory protect nothing until the nodes run with them.

For former keys, no fix is possible without the auditors. A receipt that two of the three signed must go on verifying offline, with the
same key file. Whoever holds those two keys can sign anything in the same form, and nothing in it can show its age. So
new keys, whether issued at once or by `key rotate`, change nothing until the key file withdraws the old ones, and the
manual gives that step. The nodes themselves already gather a majority of the present members for each proof.

Release 0.3.0 raised the quorum of each new key with the number of nodes. That was taken out, since [moving
nodes](replacement-lowers-signing-quorum.md) looks the same from the cluster's directory.

## Test

`SigningKeysTest.aClusterGrowsOnlyUnderKeysThatNeedItsNewMajority` grows a real cluster. It replaces an expected failure
that asked `node issue` to rotate unasked.
