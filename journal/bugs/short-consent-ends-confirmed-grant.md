# A short Consent ended a grant that a recovery had confirmed

## Who found it
A model tester, on release 0.5.0.

## How it showed
Before step 7, a second Consent gave the grant its end, though the first had none.

## Cause
Remembered Consents counted against revokes, and not against earlier ends.

## Fix
`UnreadPermits` counts them for both, and so it does for permits that only an unaccepted gap bars. The run names the end
that it did not set.

## Test
`IncompleteKnowledgeIT.aConsentThatARecoveryRemembersKeepsItsEndUntilAWholeExportLacksIt`. I saw the failure on the jar
of 0.5.0. The tester's script now holds.

## Cost
If the longer Consent was deleted in the gap, the grant outlives the shorter one until a whole export is loaded.
