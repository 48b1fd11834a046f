# C3. Storing an old Consent again revoked a newer grant

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A Consent that had run out, or an undated denial, was saved unchanged or exported with a newer `meta`. A newer grant was revoked.

## Cause
Any `lastUpdated` after the end counted as cutting the permit short, and an undated denial took each new one for its date.

## Fix
Each version is read against the one before it, and keeps that one's times for whatever it repeats. A save that HAPI does not store keeps the stored
time. See [the design](../timing-a-withdrawal.md).

## Test
Each of `WithdrawnAccessIT.aConsentThatHasRunOutEndsNoNewerGrantHoweverOftenItIsStoredAgain`,
`aDenialWithoutADateIsNotDecidedAgainWhenItIsStoredAgain`, `aDisputedEndIsNotDecidedByStoringItAgain` and the two `saving` tests of `HapiJpaIT` failed
on release 0.3.0, and passes now. Both scripts that first showed the bug now exit with 0.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it:
`aConsentThatHasRunOutEndsNoNewerGrantHoweverOftenItIsStoredAgain`, `aDisputedEndIsNotDecidedByStoringItAgain`,
`aDenialWithoutADateIsNotDecidedAgainWhenItIsStoredAgain`.
