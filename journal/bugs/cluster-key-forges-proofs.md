# Open: the cluster's key alone can forge a proof

## Who found it

A reader of the manual, a model.

## How it showed

The cluster's key endorses a new signing key with a quorum of one, and a verifier accepts the checkpoint that this key
signs.

## Cause

That key is the verifier's only root of trust.

## Why no proof can fix it

A receipt must verify offline with the cluster's public key alone. Whoever has the private half can found a second
cluster under it, and make any receipt there with the unchanged programs. A verifier with that key file has nothing to
tell the two clusters apart, whatever the proof's format. Demanding a larger quorum only makes the thief endorse more
keys.

So the auditor needs a second root. A `witness` line in the key file is one today. Pinning the nodes' keys there would
void each auditor's file at every rotation or restore. Splitting the cluster's key among people would be a new feature,
and would not help keys that exist.

## Test

`ClusterDirectoryTest.theClustersKeyAloneCannotSignACheckpoint` is the expected failure.
