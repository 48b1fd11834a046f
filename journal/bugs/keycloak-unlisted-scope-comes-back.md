# C8. A Yes or a late poll gave a grant that the patient had not been asked for

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A scope that was revoked while a consent screen listed only another came back at the Yes. With CIBA, a poll after a withdrawal gave the grant again.

## Cause
The provider read the epoch when Keycloak stored the consent, and not when the patient was asked.

## Fix
The epochs are noted when the screen is shown or the device is asked, and a grant is made only in its noted epoch. Any other scope stays out of the
consent. See [the design](../who-may-grant-in-keycloak.md).

## Test
Each of `KeycloakGrantsIT.aScopeThatTheScreenDidNotListDoesNotComeBack` and `anApprovalFromBeforeAWithdrawalGivesNothingAndALaterOneDoes` failed on
release 0.3.0, and passes now. Both scripts that first showed the bug now exit with 0.

Checked again with the Keycloak provider of release 0.3.0 in place of today's. These failed on it:
`anApprovalFromBeforeAWithdrawalGivesNothingAndALaterOneDoes`, `aScopeThatTheScreenDidNotListDoesNotComeBack`.

## Cost
A consent screen makes one lookup for each new scope, and waits up to 6 s for them with the log away. The provider replaces two more of Keycloak's
parts.
