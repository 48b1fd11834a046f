# Eight lost answers from LDAP stopped all new consents

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
Eight questions to the directory got no answer and no reset. Once it served again, its users' new consents still got 503, for as long as those sockets
stayed open.

## Cause
Each question kept one of [eight threads](silent-ldap-holds-withdrawal.md) after its caller had given up.

## Fix
The caller interrupts the question when it gives up.

## Test
`KeycloakGrantsIT.WithADirectory.answersThatWereLostHoldUpNoConsentOnceTheDirectoryIsBack`, which was seen to fail without the fix.

## Cost
None. An interrupt ends the wait for an answer, but not a connection's opening, for which Keycloak has a setting.
