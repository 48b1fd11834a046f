# Deleting an app revoked the grant of a directory user's former patient

## Who found it
A tester, a model, left it as a lead. A developer, also a model, reproduced it.

## How it showed
A directory had corrected a user's patient id, and the user had a consent that no token had used under the provider. Deleting or renaming the app revoked
the former patient's own grant, and left the right one's live.

## Cause
Such a consent has no row, so the patient was read from Keycloak's copy of the user. The [check of that copy](ldap-outage-acts-on-old-patient.md) works
only if some row names another patient.

## Fix
The directory is asked, once for each such user, as for a single withdrawal. If it does not answer, the request gets 503 and changes nothing.

## Test
In `KeycloakGrantsIT.WithADirectory`, `anAppsDeletionEndsThePresentPatientsGrantThoughNoTokenHasUsedTheConsent` and
`anAppWithAnUnusedConsentStaysWhileItsDirectoryIsAwayAndSwitchedOn` were seen to fail without the fix.

## Cost
One question to the directory for each such user. As with any lookup, Keycloak deletes a user whom the directory no longer shows. A directory that is gone
for good must be disabled before such a deletion, and the copies then count, since nothing else names a patient.
