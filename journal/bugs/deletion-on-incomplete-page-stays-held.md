# Partly open: a deleted Consent's grant stayed held after a whole export

## Who found it
A model tester.

## How it showed
A history that lacked a page had a deletion, and its grant was held. A later load with `--whole` did not revoke it.

## Cause
Only a run that had the withdrawing Consent could settle that hold, and no export has a deleted one.

## What failed
I let a whole export settle the hold if only deleted Consents took the grant away, and the export had every permit on
record. A model tester then loaded an export from before the deletion, which
[revoked a grant that the missing page gave](older-export-revokes-held-deletion.md). That traded a stop for a loss, so it
was undone. A right fix needs proof that the export is later than the deletion.

## Test
`IncompleteKnowledgeIT.aWholeExportRevokesWhatADeletionLeftHeldForAMissingPage` is the expected failure. Its export has
no such proof yet. `aDeletedConsentsGrantOutlastsAnExportFromBeforeThatConsent` guards against the failed fix.

## Cost
None.

## A second look
The test's export is the same as one from before the deleted Consent was made, which must settle nothing. So only more
input could tell them apart, such as the time of an export. Nothing was built.

## The fix in 0.6.0

Under [one rule for the age of exports](../newer-exports.md), that input is the Bundles' own time or `--exported`. The two expected
failures demanded a revoke on an export that could not be told from an older one. They now give the export's time, and
pass. Without a time the grant stays held, and the command names the remedy.

A model tester then found what is left. If the deleted Consent was the patient's only one, the export has nothing of that
patient, so no run looks at her record and the grant stays held. A fix must list the open holds, and know that the export
covers every patient, which `--whole` does not say. `SecondWithdrawalIT.aWholeExportRevokesAlthoughItHasNothingOfThePatient`
is the expected failure.

## Fixed in 0.6.1
With `--whole` and `--exported`, a load also visits each patient who has such a hold, and settles one that is for a
deletion. `SecondWithdrawalIT.aWholeExportRevokesAlthoughItHasNothingOfThePatient` is no longer an expected failure. My
first version [reached too far](other-tenants-export-revokes-replaced-grant.md). It costs a listing of the open holds.
