# C6. A withdrawal in Keycloak revoked nothing

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A patient withdrew, or was deleted, while the consent had no scope with the mapper. The answer was 204, and a portal's grant to the app stayed live.

## Cause
The patient was found only through the consent's own guarded scopes.

## Fix
The client's scopes, or else the realm's, now say who the patient is. A withdrawal that finds no consent at all revokes if a preview shows a live
grant.

## Test
`KeycloakGrantsIT.aConsentWithoutAGuardedScopeStillEndsTheAppsOtherGrants` failed on release 0.3.0, and passes now. The script that first showed the
bug now exits with 0.

Checked again with the Keycloak provider of release 0.3.0 in place of today's. These failed on it:
`aConsentWithoutAGuardedScopeStillEndsTheAppsOtherGrants`.
