# An export from between two replacements revoked the grant

## Who found it
A model tester, with random histories. Release 0.5.0 has it too.

## How it showed
One Consent was replaced by a second, and that by a third, so the grant was given at all times. An incomplete page showed
the second one's withdrawal. The whole export from between the two replacements then revoked the grant, and all pages of
the newest gave only a new ticket. In one form, the grant was already held for the first withdrawal. In the other, the
first Consent still gave it, so nothing was held.

## Cause
A hold for a missing page [names its cause](older-export-revokes-held-deletion.md), and kept the first one, whose newest
version the older export has. If nothing is held, nothing asks whether an export is older.

## Fix
The first form is fixed. Each load that takes a held grant away anew adds a hold for its own cause, and files revoke the
grant only if they settle all of those holds.

## What failed
For the second form, I held any grant that the files themselves give in a version whose withdrawal is on record, unless
they have a Consent about it which was written later. The new test passed, but both tests of `ConsentModelIT` that I ran
failed on the set of live grants. They load versions in any order as whole exports, and expect each revoke at once.

## What that left
The second form is open. A fix seems to need the record to remember that a withdrawal came from an incomplete load, which
changes its format. By the code, the hold for files that may be part of an export also keeps only its first cause.

## Test
In `SecondWithdrawalIT`, `anOlderExportSettlesNoHoldThatHasGainedALaterCause` failed without the fix.
`anOlderExportRevokesNoGrantThatWasNotHeldYet` is the expected failure for the second form.

## Cost
A grant can have several holds for missing pages, one for each such load. If the later cause is a deletion, the grant
[can stay held](deletion-on-incomplete-page-stays-held.md) until that history is loaded with all its pages. Nothing was
timed.

## The fix in 0.6.0

The holds for each cause were replaced by [one rule for the age of exports](../newer-exports.md), which closes both forms. The record
remembers which Consents came from an incomplete load, in a set that it already had. Both expected failures in
`SecondWithdrawalIT` pass unchanged.
