# A deleted Consent's grant stayed held after a whole export

## Who found it
A model tester.

## How it showed
A history that lacked a page had a deletion, and its grant was held. A later load with `--whole` did not revoke it.

## Cause
Only a run that had the withdrawing Consent could settle that hold, and no export has a deleted one.

## Fix
A whole export settles it if only deleted Consents take the grant away, and the export has every permit on record.

## Test
`IncompleteKnowledgeIT.aWholeExportRevokesWhatADeletionLeftHeldForAMissingPage` failed without the fix.
`aDeletedConsentsGrantWaitsForAnExportThatLacksNothing` checks the other side.

## What is left
An export that has no Consent of the patient settles nothing. A search for one patient counts as whole, so such an
export cannot show that it covers her. The manual lists that with the doubts.

## Cost
No more calls. It was not timed.
