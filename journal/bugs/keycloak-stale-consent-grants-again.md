# A consent that a portal wrote back late granted a revoked scope again

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
A portal read a consent. One of its scopes was then revoked after a breach, and left the consent. The portal added another scope and wrote the list
back, which granted both.

## Cause
Every scope that was new in a call to the account API counted as the user's word.

## Fix
If the body's `lastUpdatedDate` is older than the stored consent's, or that consent is gone, a scope that has ever been revoked stays out. The rest of
the write applies, since it may hold a withdrawal. A portal that sends no date cannot be told from a user who agrees anew. Noting the reads was not
possible, as Keycloak's cache answers them.
The write without a date was [fixed later](undated-write-grants-again.md).
A late write still takes out a scope that was added after its read, since that cannot be told from the user's No.

## Test
`KeycloakGrantsIT.aConsentThatIsWrittenBackLateGrantsNoRevokedScopeAgain`.

Checked again with the Keycloak provider of release 0.3.0 in place of today's. These failed on it:
`aConsentThatIsWrittenBackLateGrantsNoRevokedScopeAgain`.

## Cost
Keycloak passes on only the scopes, so the provider reads the body from Keycloak's REST library. That is one more internal interface.
