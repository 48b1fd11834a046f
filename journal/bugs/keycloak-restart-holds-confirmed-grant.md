# Open: a restarted Keycloak holds a grant that a portal has given

## Who found it
A model tester, on release 0.5.0.

## How it showed
Keycloak was killed between a grant and its commit. A portal then got the same ticket, and the restarted Keycloak held
it.

## Cause
Repeating a live grant leaves no trace in the log.

## Fix
None was built. Holding every new grant until its commit would give each first token a ticket that does not work yet.
The sound fix is a mark on the grant's row that any other request clears. That changes the API, the entries and the
rows, and I put the losses and leaks first.

## Test
`KeycloakGrantsIT.aGrantThatAPortalHasGivenMeanwhileIsNotHeldForAFailedConsent` is the expected failure.

## A second look
Two cheaper designs were weighed on paper, and neither was built. If the log marks any repeat of a live grant, Keycloak's
own retry or its next failed login sets the mark, and a grant with no consent is never held. If it marks only another
token's repeat, the same happens between two Keycloak nodes with different tokens. So both the request and the hold need
a new field, which older nodes refuse. Until then, the portal's next request for that grant lifts the hold.
