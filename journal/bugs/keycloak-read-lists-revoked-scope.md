# A read of a consent in Keycloak lists a revoked scope

## Who found it
A developer, a model, while fixing [the same fault in a write's answer](keycloak-answer-lists-revoked-scope.md).

## How it showed
A scope was revoked in Fenceline. Until the app asked for a token, the account API still listed it. The app had no access meanwhile.

## Cause
In Keycloak 26.7, `UserCacheSession` keeps a user's consents until one is written, and answers reads without asking the provider.

## Why it is open
Two ways were weighed, and neither was built. Both need a filter on Keycloak's answers, or a replacement of its user cache. If the scope were only left out
of the answer, a portal that saved what it had read would take it out of the consent. That counts as the user's withdrawal, and would end a grant that had
been made elsewhere since. If the read took the scope out of the consent, it would have to end the app's sessions too. Looking at a page would then end
an offline token that the app still uses for its other scopes.

## Test
`KeycloakGrantsIT.aReadOfAConsentListsNoRevokedScope` is an expected failure.
