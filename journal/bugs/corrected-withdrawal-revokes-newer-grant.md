# Correcting a withdrawal's date revoked a newer grant

## Who found it
An independent tester, a model, who tried the fixes for Consents. Release 0.3.0 has it too.

## How it showed
A Consent was withdrawn, and a portal granted anew. The inactive Consent's `dateTime` was then corrected to the day of
the withdrawal, and the portal's grant was revoked.

## Cause
A later `dateTime` made the version a new withdrawal, which was then timed by when it was written.

## Fix
A withdrawal that is new only by its `dateTime` counts from that date. A grant that was made after it stays, and is
named.

## Test
`WithdrawnAccessIT.correctingAWithdrawalsDateEndsNoGrantThatWasMadeAfterThatDate` checks both sides.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it:
`correctingAWithdrawalsDateEndsNoGrantThatWasMadeAfterThatDate`.
