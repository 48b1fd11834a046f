# Keycloak took a hold for a revoke

## Who found it
A model tester, on release 0.5.0.

## How it showed
A refresh under a `(withdrawn)` hold ended the offline session and took the scope out of the consent.

## Cause
That hold hides the ticket, and no ticket was read as revoked. Showing a consent screen or adopting a consent even
turned the hold into a revoke.

## Fix
A token request gets 503, and reads and writes keep the scope. Only a user's Yes turns the hold into a revoke.

## Test
`KeycloakGrantsIT.aGrantThatIsHeldAsWithdrawnKeepsItsConsentAndItsTokens`. I made no run without the fix. The tester's
script now holds.

## Cost
A user whose consent still has the scope gets 503 until the hold ends, which may take a day.
