# Saving a Consent again did not give the grant that had failed

## Who found it
An independent tester, a model, who tried the fixes for Consents on a real HAPI server.

## How it showed
With the log paused, three Consents were stored and answered with 503. The same PUT then got 200, twice, and there was
still no grant. The fix for `$meta-add` had caused this, so no release has it.

## Cause
A write that kept its version and differed only in `meta` was taken for a change of tags, and skipped. HAPI keeps each
request's id in `meta.source`, so a caller's own body always differs there. The tests wrote through the storage layer,
with no request id.

## Fix
The source is left out of the comparison. A write counts as a change of tags only if its operation says so, or if it
came with the stored version's own `lastUpdated`.

## Test
`HapiCommitsIT.savingAConsentAgainGivesAGrantThatItNeverGot`, whose earlier form failed before the fix.

Checked again with the FHIR jar of release 0.3.0 in place of today's. That earlier form passed on it.
