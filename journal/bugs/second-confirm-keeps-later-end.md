# A second confirmation ignored an earlier end

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

A corrected export gave a confirmed grant an earlier end. The command exited with 0, and the ticket worked past that
end.

## Cause

The ledger answered that the grant was confirmed before it looked at the end.

## Fix

A confirmed grant takes an end that is earlier than any export has given it. Simply taking every earlier end would have
caused two losses. A repeat of the same file would have undone a renewal, so the ledger remembers the end of each
confirmation. A row for a period that is over would have ended the grant of a later period, so the ledger ignores ends
from before the export, and the command sends the export's own time if all periods are over.

Two seeds of the random gaps then failed. The newly narrowed judge was the first suspect, but the cause was that its
model still had the old rule.

## Test

`RecoveryTest.aSecondExportShortensAConfirmedGrantButNoRepeatUndoesARenewal`. It fails on the jars of 0.5.0. The
tester's script holds.

## Cost, and what is left

It needs entries of version 6, and one more row for each grant that is confirmed with an end. The time was not measured.
A corrected `since` still does not hold a confirmed grant again.
