# Keycloak revoked a lost consent that it could not hold

## Who found it
The model that made a rename hold its grants.

## How it showed
Before the declaration, or at a limit of holds, a rename ended grants that nobody had withdrawn.

## Cause
The revoke was the fallback for a refused hold.

## Fix
`UnheldGrants` tries the hold again every 5 s, and logs that the grants stay live.

## Test
`KeycloakGrantsIT.aLostConsentsGrantThatCannotBeHeldKeepsItsTicketAndIsHeldLater`. I made no run of it without the fix.

## What failed, and what is left
My first version began each pass by listing holds, which needs the role `audit`. With the manual's token it never held
anything, so it traded the loss for a leak. A model tester found that, and my test had missed it by using the operator's
token. The class now uses the manual's roles.

## Cost
Access goes on until the hold can be placed. A late hold also stops a grant that a portal has given again meanwhile.
