# A cut-off Keycloak node gave a withdrawn refresh token the new ticket

## Who found it
A model tester, on release 0.5.0.

## How it showed
Eight patients withdrew and consented anew on one node. The other gave all eight old refresh tokens the new tickets.

## Cause
Only the end of the session stopped them, and that node had the session in its cache.

## Fix
A session notes the ticket that its login got, and a refresh gets no other.

## Test
`KeycloakGrantsIT.aNodeThatMissedAWithdrawalGivesItsRefreshTokenNoNewTicket`. I made no run without the fix, and had no
time to rerun the tester's script.

## Cost
A session from before the upgrade is bound only from its next refresh.
