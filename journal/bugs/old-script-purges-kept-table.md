# An older `protect.sql` purged a table that was to be kept

## Who found it

A model tester of [an earlier fix](upgraded-table-is-not-purged.md), before its release.

## How it showed

After 0.5.0's script was run again, as in a rollback, a table was purged against its owner's choice.

## Cause

The choice had a new mark in place of the one that the older script knows.

## Fix

A choice sets both marks.

## Test

The tester's script held afterwards.

## Cost

None.
