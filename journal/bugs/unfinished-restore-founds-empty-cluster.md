# OA7: an unfinished restore founds an empty cluster

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

After a restore had failed on a full disk, the nodes started, and gave out receipt 1 and epoch 0 again under the same
public key.

## Cause

The nodes had working keys, as founders, before they had data.

## Fix

A restore first marks every node as joining. The members come with the restored snapshot, so nodes without it wait. A
backup also holds the public key now, and another cluster refuses it.

## Test

`RestoredClusterIT.nodesThatLackTheRestoredDataFoundNoEmptyCluster`. It fails on the jars of 0.3.0. The tester's script
was not run again.
