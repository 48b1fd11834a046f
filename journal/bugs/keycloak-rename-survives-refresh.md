# C13, G3. A rename left the old name's grants live

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
After a client or a scope was renamed, a refresh left the old grant live.

## Cause
Only the mapper noticed a rename, and an old token's refresh does not reach it.

## Fix
The rename itself stores the revokes, and the outbox sends them. See [the design](../who-may-grant-in-keycloak.md).

## Test
`KeycloakGrantsIT.aRenameEndsTheOldNamesGrantWithoutAnyRequest` passes. No run of it without the fix was finished, so only the tester's script has
shown the bug on release 0.3.0. The script that first showed the bug now exits with 0.

## Cost
Each update of a client scope scans the table of grants.
