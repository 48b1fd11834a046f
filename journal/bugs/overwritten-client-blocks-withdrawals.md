# After an import overwrote a client, its users could withdraw nothing

## Who found it
A model tester.

## How it showed
Every withdrawal of such a user got 500, from other apps too, and their grants stayed live. Deleting the new client
left its grants held, and did not revoke them.

## Cause
[An earlier fix](keycloak-import-of-client-revokes.md) returned before Keycloak had deleted the client's consents, and
Keycloak cannot read a user's consents while one lacks its client. `FENCELINE_LOST` also kept the old client's id.

## Fix
The consents are deleted, and the lost grants pass to the client that the import makes. Consents that were left behind
already are dropped when their user's are next read.

## Test
`KeycloakGrantsIT.theUsersOfAnOverwrittenAppCanStillDecide` and
`aConsentThatAnEarlierReleaseLeftWithoutItsAppStopsNoWithdrawal`. Both got 500 without the fix.

## What is left
Lost grants from an import before this fix keep the old id. Deleting that client leaves them held, until their user
withdraws or someone revokes the hold.

## Cost
One more query for each listing or locking of a user's consents, which was not timed.
