# Closing a Consent that had run out revoked a later grant

## Who found it
An independent tester, a model, who saw it once while trying the fixes for Consents.

## How it showed
A Consent ran out, and a portal granted anew. The old Consent was then set to `inactive`, as a nightly job would do, and
the portal's grant was revoked.

## Cause
The change of status counted as a withdrawal of that moment, although the Consent had nothing left to withdraw.

## Fix
Such a withdrawal counts from the permit's end. A grant that was made later stays and is named, by status 4 or by a
`Warning` header, since the patient may have meant it after all.

## Test
`HapiJpaIT.closingAConsentThatHasRunOutEndsNoNewerGrant` and
`WithdrawnAccessIT.closingAConsentThatHadRunOutIsNamedBesideALaterGrantAndEndsNothing`.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it:
`closingAConsentThatHadRunOutIsNamedBesideALaterGrantAndEndsNothing`, `closingAConsentThatHasRunOutEndsNoNewerGrant`.
