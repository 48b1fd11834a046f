# Deleting a user did not end the grants of lost consents

## Who found it
A model tester. [Another page](renamed-apps-grants-stay-held.md) has the related fixes.

## How it showed
An import dropped a user's consents, and the user was then deleted. Those grants were not revoked.

## Cause
`Grants.withdrawLost` had no caller.

## Fix
A user's deletion calls it. It also takes the lost grants of that user's patients whose own user in that realm is gone.
[A later fix](carers-deletion-revokes-imported-consent.md) narrowed that.

## Test
`KeycloakGrantsIT.deletingAUserEndsTheGrantsWhoseConsentsAnImportDropped`.

## Cost
A user's deletion also searches the lost grants, which was not timed.
