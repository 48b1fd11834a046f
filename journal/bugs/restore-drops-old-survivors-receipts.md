# A restore dropped the receipts of a survivor that ran 0.4.0

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

`restore` exited with 0, and every receipt since the node's last snapshot got 404.

## Cause

A survivor's entries are applied only as far as a later entry says that they are committed, and entries of 0.4.0 do not
say so.

## Fix

A seal or a roll call proves the same, since a leader makes them only for committed revokes. Applying the whole tail was
rejected: another leader may have signed other receipts under the same ids.

## Test

`RecoveryTest.aSealShowsThatASurvivorsRevokeIsCommittedThoughNoEntrySaysSo`. It fails on the jars of 0.5.0. The tester's
script holds.

## Cost, and what is left

Nothing proves that the last seal was itself committed, so its receipts are closed anew and marked `restored`.
