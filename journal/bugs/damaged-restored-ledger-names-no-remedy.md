# A damaged copy of the backup stops its node, and names no remedy

## Who found it

An independent tester, a model, as a lead.

## How it showed

With one bit changed in its restored ledger, a node refused to start, and the others waited for it. Nothing was lost.

## Cause

The refusal is right, and a first start needs every member. But it did not say that a node with no data will do.

## Fix

It says so now. The node does not set the copy aside by itself. It cannot know that another has a sound one, and one
that release 0.3.0 restored would go on to found an empty cluster. The operator is at hand, since this is a step of
the restore.

## Test

`RestoredClusterIT.aNodeWhoseCopyOfTheBackupIsDamagedSaysHowToStartIt`, which failed before the fix.
