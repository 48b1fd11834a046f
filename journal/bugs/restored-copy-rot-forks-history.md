# A changed bit in a node's restored seals forks its history

## Who found it

An independent tester, a model, on the running programs.

## How it showed

That node served another time for a receipt than its peers, and could prove nothing from then on. The status was clean.

## Cause

The file `seals` has no checksum of its own, and the backup's checksums were not copied to the nodes.

## Fix

They are, and a node checks that file against them before it applies it. The other parts of the state have their own.

## Test

The last part of `RestoredClusterIT.aSurvivorsOldLogAndAChangedCopyOfTheBackupAreRefused`.
The tester's script now exits with 0.
