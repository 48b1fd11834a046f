# Fixed: the cluster's key alone could forge a proof

## Who found it

A reader of the manual, a model.

## How it showed

The cluster's key endorsed a new signing key with a quorum of one, and a verifier accepted the checkpoint that this key
signed.

## Cause

That key was the verifier's only root of trust.

## The wrong guess

This page once said that no fix is possible: whoever has the private key can found a second cluster under it, and a
verifier with that one key cannot tell the two apart. That is true, but it assumes that auditors hold one key for good,
which nothing requires. [Their file now lists the signers](../listed-signers.md).

## What is left

A file of an earlier release is as weak as it was, and both verifiers say so. The cluster's directory holds every node's
key, so the thief of all of it can still forge.

## Test

`ClusterDirectoryTest.theClustersKeyAloneCannotSignACheckpoint` was the expected failure, and passes unchanged.
`QuorumTest` tries the variants on both verifiers.
