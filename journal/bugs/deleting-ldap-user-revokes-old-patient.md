# Deleting a user whom LDAP had lost revoked their former patient's grant

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
Keycloak was set to keep users whom the directory no longer has. One whose patient id had been corrected was deleted there, and then in Keycloak. The
former patient's own grant was revoked.

## Cause
The [check of Keycloak's copy](ldap-outage-acts-on-old-patient.md) knew that copy by its class, and the cache hands over another.

## Fix
Every imported user who is disabled is checked, since Keycloak shows such a copy as disabled.

## Test
`KeycloakGrantsIT.WithADirectory.deletingAUserWhomTheDirectoryHasLostEndsNoGrantOfTheFormerPatient`, which was seen to fail without the fix.

## Cost
Deleting a disabled user whose tickets are all a former patient's revokes for that patient alone.
