# A device code from before a withdrawal got a later consent's ticket

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
A patient approved a device, withdrew before it polled, and consented anew in the same browser. The device then got the new ticket.

## Cause
Keycloak matches a device code with whichever session the app has in that browser. The check of old codes knew only authorization codes.

## Fix
The consent screen notes the device code in the app's session, and a poll for a scope with the mapper needs that note. A device code has no time of
approval, so the comparison that serves for authorization codes could not be used.

## Test
`KeycloakGrantsIT.aDeviceThatWasApprovedBeforeAWithdrawalGetsNoTicketOfTheNextConsent`, which also has two later devices succeed.

Checked again with the Keycloak provider of release 0.3.0 in place of today's. These failed on it:
`aDeviceThatWasApprovedBeforeAWithdrawalGetsNoTicketOfTheNextConsent`.

## Cost
A device that was approved just before Keycloak's upgrade, and polls after it, must start again.
