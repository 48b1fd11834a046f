# A rename at an address with a last slash revoked nothing

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
`PUT /client-scopes/ID/` renamed the scope, and the grant under its old name stayed live.

## Cause
The scope's id was taken from the end of the request's path.

## Fix
After any update of a scope, the provider asks the database which of the realm's scopes have rows under another name.

## Test
`KeycloakGrantsIT.aRenameCountsHoweverItsAddressEnds`.

## Cost
Each update of a scope still scans the table of grants.
