# J63: an upgraded table kept its revoked rows, and nothing said so twice

## Who found it

A model that read the journal.

## How it showed

A table that 0.3.0 or 0.4.0 had protected was never purged. The upgrade's script gave one warning, which a migration
tool does not show, and `verify()` passed.

## Cause

The upgrade spares such a table on purpose, since an old bug could have given a valid row another patient's ticket. It
did so with the same mark as an owner's `purge_by_default(..., false)`, so nothing could tell a choice from the lack of
one.

## Fix

An owner's choice now has a mark of its own, `fenceline_kept_by_choice`. `verify()` fails for a table that has only the
old mark, and names both choices. A new partition and a table that a migration swaps in take whichever mark there was.
The check is in a new function, so components of 0.5.0 still start during the upgrade.

## Wrong turns

Two ways to spare those owners the question were thought through, and not built. The order of object ids shows which
tables are older than the script, but a restore reverses it. Marking the undecided tables in place of the decided ones
fails open wherever a mark is lost.

The first fix set the new mark in place of the old one. A tester ran 0.5.0's script again, as a rollback would, and that
then purged a table which its owner had chosen to keep. A choice now sets both marks, and the tester's script holds.

## Test

`OwnersIT.anUpgradedTableThatNothingPurgesIsReportedUntilItsOwnerHasChosen` was an expected failure. It now also runs a
migration, and follows the remedy.

## Cost

An owner who chose `false` under 0.5.0 must say so once more.
