# Deleting an LDAP user while the directory is down revokes their former patient

## Who found it
A tester, a model, who read the fixes for unused consents and ran them on Keycloak with a directory.

## How it showed
The directory had corrected a user's patient id, and the user had a consent that no token had used. An administrator
deleted the user while the directory was down, and got 204. The former patient, who is another person, lost their grant,
and the present patient's stayed live. It showed in three deletions of three.

## Cause
Keycloak hands the provider its own stale copy of the user when the directory is away. `DirectoryUser.unlessStale`
distrusted that copy only if the user held a ticket for another patient, and this one held none.

## Fix
A copy that Keycloak marks as standing in for an unavailable directory names no patient. The deletion then gets 503, as
any withdrawal does whose patient only the directory knows. One whose rows name the patient goes through as before.

## Test
`KeycloakGrantsIT.deletingAUserWithAnUnusedConsentFailsDuringAnOutageAndEndsNoGrant` failed without the fix.

## Cost
Such a user cannot be deleted until the directory is back or is switched off.
