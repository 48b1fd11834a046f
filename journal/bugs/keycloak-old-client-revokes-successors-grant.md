# Deleting a renamed client revoked its successor's grant

## Who found it
A model tester. [Another page](renamed-apps-grants-stay-held.md) has the related fixes.

## How it showed
A client was renamed, and a portal gave the grant again under the old name. Deleting the renamed client revoked it.

## Cause
A lost grant's revoke did not ask whether the grant had been given again.

## Fix
The revoke repeats the hold under its first key, and spares the grant if that hold has been lifted.
[A later fix](lifted-lost-grant-outlives-withdrawal.md) keeps a lift from winning over a user's own withdrawal.

## Test
`KeycloakGrantsIT.deletingARenamedAppSparesAGrantThatWasGivenAgainUnderItsOldName`.

## Cost
Each such revoke makes more calls to the log, which were not timed.
