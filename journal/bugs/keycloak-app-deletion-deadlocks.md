# Deleting an app deadlocked with a Yes

## Who found it
A model tester, who tried to break an earlier fix.

## How it showed
The deletion got 500.

## Cause
The two locked the consent and the client in opposite orders.

## Fix
A Yes does not wait for a client or a scope that is locked.

## Test
`KeycloakGrantsIT.aYesDoesNotWaitForTheDeletionOfItsApp`. I made no run of it without the fix.

## Cost
A Yes also gets 503 during an ordinary update of its client's row.
