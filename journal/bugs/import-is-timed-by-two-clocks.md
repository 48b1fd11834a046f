# Keycloak's clock decided which grant an imported consent ended

## Who found it
A developer, a model, as the cost of [another fix](unused-consent-ends-newer-grant.md).

## How it showed
A consent was imported with a date an hour ahead, and no token used it. Unlinking its user then ended a grant that a portal had made since. With a date an
hour behind, the consent's own grant stayed live.

## Cause
The consent's date, from Keycloak's clock, was compared with the grant's, from the log's.

## Fix
An import looks each grant up, and notes its ticket, or that it has none, in the table `FENCELINE_IMPORT`. The revoke spares any other ticket, outside
epoch 0. The log's own time could not serve instead, since no answer to Keycloak's token has it unless a grant is live. A row in the table of grants
would have changed which ticket the first token gets.

## Without a note
A consent from before this release, or one that was imported while the log was away, has none. Nobody recorded the error of Keycloak's clock then, so a grant outside epoch 0 is
[held](../doubts-become-holds.md), whatever the dates say.

## Test
In `KeycloakGrantsIT`, `aFastClockAtTheImportEndsNoNewerGrant` and `aSlowClockAtTheImportDoesNotSpareTheConsentsOwnGrant` were seen to fail without the
fix. They move the stored date, and not the clock. `aFastClockEndsNoNewerGrantOfAConsentFromBeforeTheProvider` was an expected failure.

## Cost
A new table, whose rows stay for good and name no patient. An import makes one lookup for each consent, whose time was not measured. With the log away, it
waits 6 s once a minute.
