# A withdrawal did not undo an app's first approval by CIBA

## Who found it
The developer, a model, by reading, while fixing the other races of CIBA.

## How it showed
A user approved on their device, and withdrew before the app polled. The app had no consent and no live grant yet, and its poll then got a ticket.

## Cause
A withdrawal that found nothing sent no revoke, so the epoch in which the user had been asked still stood.

## Fix
A request by CIBA leaves a mark for its user and app until it expires. A withdrawal that finds the mark revokes.

## Test
`KeycloakGrantsIT.aWithdrawalUndoesAnApprovalThatIsTheAppsFirst`.

Checked again with the Keycloak provider of release 0.3.0 in place of today's. These failed on it: `aWithdrawalUndoesAnApprovalThatIsTheAppsFirst`.

## Cost
While the mark lasts, each repeat of a withdrawal gets a receipt of its own.
