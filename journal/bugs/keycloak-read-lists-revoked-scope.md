# A read of a consent in Keycloak lists a revoked scope

## Who found it
A developer, a model, while fixing [the same fault in a write's answer](keycloak-answer-lists-revoked-scope.md).

## How it showed
A scope was revoked in Fenceline. Until the app asked for a token, the account API still listed it. The app had no access meanwhile.

## Cause
In Keycloak 26.7, `UserCacheSession` keeps a user's consents until one is written, and answers reads without asking the provider.

## Fix
A filter on Keycloak's answers leaves the scope out, and marks its row, so that a list which is written back withdraws nothing. Taking the scope out of the consent would have ended the app's sessions. See [the design](../doubts-become-holds.md).

## Test
`KeycloakGrantsIT.aReadOfAConsentListsNoRevokedScope` was an expected failure.
