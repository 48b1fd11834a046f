# Open: deleting a user who came back and was renamed leaves their lost grant

## Who found it
A model tester.

## How it showed
An import overwrote a user without their consent, so their grant was held. The user's username was changed later, and
their account was then deleted. The lost grant was not revoked. It stayed held, or live if its hold had been lifted.

## Cause
[An earlier fix](carers-deletion-revokes-imported-consent.md) keeps an overwritten user's lost grants under their
username. Nothing passes them to the user who comes back, and a deletion looks them up by the name that the user has by
then. By the code, a later user who takes the old username for the same patient would revoke them.

## Fix
None was tried, since the find came too late for a run of Keycloak's tests. The rows could pass to the user's id when a
user of that name is added, as `LostGrants.passTo` does for clients.

## Test
`KeycloakGrantsIT.deletingAUserWhoCameBackAndWasRenamedEndsTheirLostGrant` is the expected failure.

## Cost
None.
