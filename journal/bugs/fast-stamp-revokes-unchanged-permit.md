# A stamp 20 s ahead revoked an unchanged permit

## Who found it
A model tester, on release 0.5.0.

## How it showed
The new version was named as not applied, and the older version's grant was revoked.

## Cause
Every refused version was stored as an empty one, whatever it was refused for.

## Fix
A version that is refused only for its times is stored as provisional with its permits, so the grants that both versions
give stay. If it replaces a withdrawn Consent of the same run, the grant is held.

## Test
`IncompleteKnowledgeIT.aStampThatIsAheadEndsOnlyWhatItsVersionLeavesOut` and
`aReplacementWhoseStampIsAheadKeepsTheTicket`. I saw the failure on the jar of 0.5.0. The tester's script now holds.

## What failed, and wrong guesses
I left a period that has not started as it was, since that may be the patient's own postponement.

## Cost
None is known.
