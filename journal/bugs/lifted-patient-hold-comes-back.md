# A lifted hold of a whole patient came back from the same table

## Who found it

A model tester.

## How it showed

`recover apply` held a patient with over 200 held grants, and the operator lifted that. After one of those grants had
ended, the same table held the patient again.

## Cause

The hold's evidence was a hash of the grants in the order of the listing, in which an ended grant moves. One that was
given anew left the listing, so a late table's hold on it was missed too.

## Fix

The hash is of the sorted grants. The log lists a grant that was given anew under the number that it had before.

## Test

`LateEvidenceIT.aLiftedHoldOfAWholePatientStaysLiftedWhenTheirGrantsChange` failed without the fix.

## Cost

Such a hold that an earlier release placed may come back once. Not timed.
