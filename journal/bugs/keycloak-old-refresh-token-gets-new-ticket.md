# C11. A refresh token of a deleted scope got a new consent's ticket

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A scope was deleted and made again, and the patient consented on another device. The old token stayed active, and got the new ticket.

## Cause
Deleting a scope ended no sessions.

## Fix
The outbox ends the app's sessions for each row whose scope is gone or renamed, before it sends the revoke. A new consent does the same for rows that
are still waiting.

## Test
`KeycloakGrantsIT.aRefreshTokenOfADeletedScopeGetsNoTicketOfANewOneOfThatName` failed on release 0.3.0, and passes now. The script that first showed
the bug now exits with 0.

## Cost
Deleting or renaming a scope logs its users out of that app.
