# An import that overwrote a client revoked its grants

## Who found it
A model tester, who tried to break an earlier fix.

## How it showed
It was seen once.

## Cause
Keycloak deletes the client first.

## Fix
That deletion holds the grants, as an import of a user does.

## Test
`KeycloakGrantsIT.anImportThatOverwritesAnAppOnlyHoldsItsGrants`. I made no run of it without the fix.

## Cost
Not measured.
