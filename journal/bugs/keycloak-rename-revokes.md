# A rename or an import in Keycloak revoked grants that nobody withdrew

## Who found it
A model, by reading the manual of release 0.5.0.

## How it showed
The manual said so, and existing tests asserted it.

## Cause
Revoking was the only way to stop access when that was written.

## Fix
Both hold the consent's own grants, as a deletion by a directory does. The next token of an imported consent lifts the
hold.

## Test
`KeycloakGrantsIT.aRenameHoldsTheOldNamesGrantWithoutAnyRequest` and
`OAuthIT.anImportedConsentGetsATicketUnlessItsGrantWasRevoked`. The second failed while the import still revoked. The
first was not run without the fix.

## What failed, and wrong guesses
I first recognised an import by its request, but the session in which it deletes does not show that. The provider now
looks for Keycloak's import package on the stack, which a new Keycloak may rename.

## Cost
A withdrawal after a rename does not reach the old name, whose grants stay held until an operator revokes them.
