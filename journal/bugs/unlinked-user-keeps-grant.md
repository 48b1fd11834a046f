# F7. A user who was linked to another patient kept the former one's grant

## Who found it
An independent tester, a model, from a public report about another system.

## How it showed
An administrator changed or removed a user's `patient`, and the former patient's grant stayed live.

## Cause
Nothing watched the attribute, and the mapper refused a token without revoking.

## Fix
The user store notices any write that takes a patient out of the attribute, and stores the revokes in the same transaction. The mapper does so too,
for an attribute that only a directory keeps; that path has no test. See [the design](../who-may-grant-in-keycloak.md).

## Test
`KeycloakGrantsIT.aUserWhoNoLongerStandsForAPatientEndsThatPatientsGrantOnce` passes. No run of it without the fix was finished, so only the tester's
script has shown the bug on release 0.3.0. The script that first showed the bug now exits with 0.
