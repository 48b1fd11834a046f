# Going back by a backup started no node

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

After `key publish`, release 0.5.1 restored its backup with status 0, and its nodes refused the directory's
`receipt.pub`.

## Cause

The later release had rewritten that file, and the manual did not say to keep the former directory.

## Fix

The released code cannot change. The manual's way back now copies the cluster's directory with the backup, and restores
in that copy.

## Test

`ClusterDirectoryTest.release051CanReadTheKeyFile` is an expected failure, by the rule of that release's reader. The tester's script restores in the changed directory, so it still shows the fault with 0.5.1.

## Cost, and what is left

An operator who has upgraded without such a copy must take the signers' lines out of that file by hand.
