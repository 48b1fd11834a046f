# Partly fixed: a backup was useless without the cluster's directory

## Who found it

A model that read the manual.

## How it showed

With the cluster's directory lost, `restore` and `recover start` refused a sound backup in a new directory as another
cluster's.

## Cause

The new directory has another receipt key. Nothing else in it is needed, since both commands replace all other keys, and
proofs are signed when they are asked for.

## Fix

The operator puts the lost directory's public key, which each backup has, into `replaced-lost`. Both commands then take
the backup, and receipts that the old key signed count as evidence. The refusal names that step.

Putting the secret keys into the backup was rejected. Every node mounts the backup storage, so one node could then forge
proofs alone. Key rings cannot go in either: the log never has them, and must not be able to read values. A lost ring
still loses its values.

## Test

`LateEvidenceIT.aBackupIsRecoveredAlthoughTheClustersDirectoryIsLost`. Beside it,
`auditorsKeepTheirKeyAlthoughTheClustersDirectoryIsLost` is expected to fail. There is none for rings, since no right fix
would pass it.

## Cost

Auditors need the new `receipt.pub` for what is exported afterwards. Not timed.

## Why the rest stays open

For auditors to keep their key, its secret half must outlast the directory, so there must be a second copy. In the backup it must be sealed against the nodes, and whatever opens the seal is again a secret
outside the backup that can be lost. The same holds for a ring. Sealing to a passphrase would make that secret smaller, and would not remove it. A refusal cannot come before the harm either, since no command can see whether a copy
exists elsewhere. So no fix is left to try.
