# C9. A grant outlived both of its Consents

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
Two Consents shared a portal's grant, and the one without an end was withdrawn. The command exited with 0, and the grant never took the other's end.

## Cause
Only the remaining Consent's time was weighed, and its dispute was dropped because it was not in the run.

## Fix
The withdrawal's time counts too, and the dispute is named on it. A dispute that begins in a run is always named in that run.

## Test
`WithdrawnAccessIT.aSharedGrantTakesTheEndOfTheConsentThatRemainsOrIsNamed` failed on release 0.3.0, and passes now. The script that first showed the
bug now exits with 0.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it: `aSharedGrantTakesTheEndOfTheConsentThatRemainsOrIsNamed`.
