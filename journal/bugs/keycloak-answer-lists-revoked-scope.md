# Keycloak's answer to a portal listed a scope whose grant was revoked

## Who found it
An independent tester, a model, saw it twice and left it as a lead. A developer, also a model, reproduced it.

## How it showed
A scope was revoked in Fenceline. Before the app asked for a token, a portal wrote the consent with that scope. The answer was 200 and listed it, so the
user was shown access that the app did not have, and agreeing again changed nothing.

## Cause
Only a request for a token took a revoked scope out of its consent, and a write looked only at the scopes that it added or removed.

## Fix
A portal's write looks up the scopes that it keeps, leaves out those that have ended, and ends the app's sessions. It does not grant them, since an
unchanged save would then undo a revoke. If the log does not answer within 1 s they stay listed, so that the write can still store a withdrawal.

## Test
`KeycloakGrantsIT.aWriteThatKeepsARevokedScopeIsAnsweredWithoutItAndTheNextCanGiveIt`, which was seen to fail without the fix.

## Cost
One lookup for each scope that a write keeps. A read is answered from Keycloak's cache, and still lists such a scope. That is
`keycloak-read-lists-revoked-scope`, whose test is an expected failure. [Its own page](keycloak-read-lists-revoked-scope.md) says why.
