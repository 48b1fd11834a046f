# A wrong LDAP filter revoked grants for good

## Who found it
A model tester, on release 0.5.0.

## How it showed
One refresh under the wrong filter made Keycloak delete the user, which revoked all of that patient's grants to the app.

## Cause
Every deletion of a user counted as an administrator's.

## Fix
A directory's user counts as deleted on purpose only in a `DELETE` call or in their own deletion of the account.
Otherwise the consent's own grants are held as `(unconfirmed)`, which a new consent lifts. The outbox row is marked in
its id, so that an older node revokes it and does not drop it.

## Test
`KeycloakGrantsIT.aUserWhomAWrongFilterDeletesHasTheSameTicketsAfterConsentingAgain`. I made no run without the fix. The
tester's script now holds.

## What failed, and wrong guesses
At first the sweep's own hold stayed for ever, since its user no longer existed. The new test caught that. A repeat of
the row also sent a needless revoke once the grant had ended, which `OAuthIT` caught in one of two cases.

## Cost
The data of a user who really has left is held, and is not purged until someone revokes. Where no hold can be placed,
the consent's own grants are still revoked.
