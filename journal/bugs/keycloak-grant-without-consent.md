# A consent that fails to commit leaves its grant live

## Who found it
An earlier developer, a model, who listed it as a limit of the design.

## How it showed
Keycloak's database refused the transaction of a Yes. The grant was live, with no consent. Nobody had its ticket.

## Cause
The log and Keycloak's database do not commit together, and the grant comes first.

## Why it is open
Three ways were weighed, and none was built. A rollback could now revoke its own ticket alone. But a grant does not say whether it was new, so two
requests in one epoch get the same ticket, as after a second click on Yes. The one that fails would end the other's valid grant for good. Writing the
row before the grant would pass the test, and leave every failure of the commit itself. Granting after the commit cannot serve CIBA or the implicit
flow, which put the ticket in a token within the same transaction. It would also let a Yes be stored with no grant.

## Test
`KeycloakGrantsIT.aConsentThatFailsToCommitLeavesNoGrant` is an expected failure.
