# A withdrawal's stale hold kept a patient from consenting anew

## Who found it
A model tester, who tried to break an earlier fix.

## How it showed
Refreshes and logins got 503 for up to a day after the revoke.

## Cause
A lookup is the same whether such a hold hides a ticket or the grant has ended.

## Fix
`Lookups` asks for a listing in that case.

## Test
`KeycloakGrantsIT.aWithdrawalsHoldThatHasOutlastedItsGrantLetsTheUserConsentAnew`. I made no run of it without the fix.

## Cost
Not measured.
