# A consent that fails to commit leaves its grant live

## Who found it
An earlier developer, a model, who listed it as a limit of the design.

## How it showed
Keycloak's database refused the transaction of a Yes. The grant was live, with no consent. Nobody had its ticket.

## Cause
The log and Keycloak's database do not commit together, and the grant comes first.

## Fix
A revoke could end the same ticket of a second Yes, so the grant is held until anyone gives it again. See [the design](../doubts-become-holds.md).

## Test
`KeycloakGrantsIT.aConsentThatFailsToCommitLeavesNoGrant` was an expected failure.
