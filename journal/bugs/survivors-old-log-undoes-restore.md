# A survivor's old log undoes a restore

## Who found it

An independent tester, a model, on the running programs.

## How it showed

One node had been down, and the restored directory was copied over its old `data`. It won the election and sent the
others its state. A revoked grant was live under its old ticket, and the status was clean.

## Cause

Old data says nothing of whose keys it belongs to, and it is the longest log. The steps that `restore` printed did not
say to move it away.

## Fix

A restore leaves the file `from-restore` beside each node's new keys. A node that has it records its authority in `data`
before it makes a log, and refuses a log that has no such record, or another's. The mark travels with the keys, so this
also holds if only they are copied, and for data of any release. The printed steps now say it too.

## Test

`RestoredClusterIT.aSurvivorsOldLogAndAChangedCopyOfTheBackupAreRefused`, which failed before the fix.
The tester's script now exits with 0.
