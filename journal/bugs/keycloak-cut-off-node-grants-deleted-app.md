# A cut-off Keycloak node granted to a deleted app

## Who found it
A model tester, on release 0.5.0.

## How it showed
A user consented on a node that still had the deleted client or scope in its cache.

## Cause
A name that the database lacked counted as unchanged.

## Fix
`NameLocks` refuses a missing client or scope with 503.

## Test
`KeycloakGrantsIT.aNodeThatMissedAScopesDeletionMakesNoGrantOfIt`. I made no run without the fix, and had no time to
rerun the tester's script.

## Cost
See keycloak-yes-outlives-deleted-app.md.
