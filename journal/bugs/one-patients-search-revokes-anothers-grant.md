# One patient's search revoked another's grant

## Who found it
A model tester, on release 0.6.0.

## How it showed
A Consent was corrected from Ann to Bob, and Ann got her own. Loading `Consent?patient=bob` revoked Ann's grant.

## Cause
Wholeness was a fact of the run, and not of each patient.

## Fix
Such a search is a part for every patient whom it does not show, even with `--whole`. I go by the patients in its
entries, since the parameter has too many spellings.

## Test
`ExportProofIT.aSearchForOnePatientRevokesNothingOfAnother`. It fails on the jars of 0.6.0.

## Cost
Ann's grant is held until her own search is loaded.
