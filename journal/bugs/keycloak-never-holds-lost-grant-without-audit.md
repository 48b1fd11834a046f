# With the manual's token, Keycloak never placed a late hold

## Who found it
A model tester. [Another page](keycloak-revokes-where-it-cannot-hold.md) has the related fixes.

## How it showed
A lost consent's grant that could not be held at once was never held, and stayed live.

## Cause
Each pass of `UnheldGrants` began by listing holds, which needs the role `audit`. The manual's token lacks it, and the
test had used the operator's.

## Fix
A pass lists nothing. It tries the holds, and ends at a page of which the log takes none.

## Test
`KeycloakGrantsIT.aLostConsentsGrantThatCannotBeHeldKeepsItsTicketAndIsHeldLater`, now with the manual's roles.

## Cost
While the log takes no holds, each pass tries up to 500 of them. That was not timed.
