# A CIBA poll waited for its own lock

## Who found it
The developer, a model, while fixing the bugs beside it.

## How it showed
A poll that added one scope and found another revoked got no answer.

## Cause
The request held the consent's lock, and began a second transaction to drop the dead scope.

## Fix
That transaction now begins when the request's has ended.

## Test
`KeycloakGrantsIT.aPollThatAddsOneScopeAndFindsAnotherRevokedDoesNotWaitForItself` timed out on release 0.3.0, and passes now.
