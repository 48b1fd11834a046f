# Three more ways to a ticket in Keycloak without the patient's word

## Who found it
An independent tester, a model, who listed them as leads beside C1 to C13.

## How it showed
An app whose token had the account roles could add a scope to its own consent. An attribute that users can edit granted, though no token was issued. A
code from before a withdrawal got the ticket of the next consent in the same browser.

## Cause
The account API was taken for the patient whoever held the token. Only the mapper checked the attribute. Keycloak matches a code with whichever
session the app has at the time.

## Fix
An app gets 403 for its own consent. An editable attribute neither grants nor names a patient to revoke. A code that is older than the app's session
is refused.

## Test
Each of `KeycloakGrantsIT.anAppCannotUseThePatientsRolesToGiveItselfConsent`, `anAttributeThatUsersCanEditGrantsAndRevokesNothing` and
`aCodeFromBeforeAWithdrawalGetsNoTicketOfTheNextConsent` failed on release 0.3.0, and passes now.

Checked again with the Keycloak provider of release 0.3.0 in place of today's. These failed on it:
`anAppCannotUseThePatientsRolesToGiveItselfConsent`, `anAttributeThatUsersCanEditGrantsAndRevokesNothing`,
`aCodeFromBeforeAWithdrawalGetsNoTicketOfTheNextConsent`.
