# A list of scopes that came without its date granted a revoked scope again

## Who found it
An earlier developer, a model, while fixing [the same fault in dated writes](keycloak-stale-consent-grants-again.md).

## How it showed
A portal read a consent, a scope was revoked, and the portal wrote its list back without `lastUpdatedDate`. The scope was granted again.

## Cause
Such a write is the same bytes as a new consent, and the doubt fell on the side of granting.

## Fix
Only a write that has the stored consent's date gives a revoked scope again. One with no date is stored without that scope, since it may also hold a
withdrawal, and then gets 428 with the remedy.

## Test
`KeycloakGrantsIT.aListThatIsWrittenBackLateWithoutItsDateGrantsNoRevokedScopeAgain`, which was an expected failure. Two tests in `OAuthIT` gave a
revoked scope again without a date. They now send it, and require the same grants.

## Cost
A portal that sends no date must change. After a whole consent was withdrawn there is no date to read, so it takes two writes. The consent screen is
not affected.
