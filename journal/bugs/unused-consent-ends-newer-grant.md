# An imported consent that no token had used ended a newer grant

## Who found it
An earlier developer, a model, while fixing [the same fault in used consents](keycloak-unlink-revokes-newer-grant.md).

## How it showed
A consent was imported into Keycloak. Its grant was revoked, and a portal gave it again. Unlinking the user, a rename or a deletion then ended the
portal's grant.

## Cause
Such a consent has no ticket, so its revoke went by name.

## Fix
The pending revoke keeps the time at which the consent was stored. It spares a grant that was made after that time and is not in epoch 0, which is one
whose ticket no token could have got then. Otherwise it names the live ticket, so that a grant made meanwhile is spared too. Epoch 0 always belongs to
the consent, since a migration may load the grants after the users.

## Test
`KeycloakGrantsIT.anImportedConsentThatNoTokenHasUsedTakesNoNewerGrantWithIt`, which was an expected failure, now takes four ways.
`anImportedConsentThatNoTokenHasUsedEndsItsOwnGrant` checks the other side.

## Cost
A lookup for each such revoke, and a listing if its grant was made again. Keycloak's clock is compared with the log's, so a grant that is made again
within their difference of the import can be taken for the other kind. That was [narrowed later](import-is-timed-by-two-clocks.md).
