# An import of a realm revoked every grant

## Who found it
A model tester, on release 0.6.0.

## How it showed
After `kc.sh export` and `kc.sh import`, with their defaults, Keycloak had the same consents, and 3 of 3 grants were
revoked.

## Cause
The import deletes the realm first. The provider knew only partial imports, and took this for an administrator's
deletion.

## Fix
`Origin` knows both kinds of import. The realm's grants are held as those of overwritten clients are, and the next token
of each imported consent lifts its hold.

## Test
`KeycloakMistakesIT.aRealmThatIsImportedOverItselfKeepsItsTickets` runs the real commands. I did not run it without the
fix.

## Cost
Work under those grants waits until each app asks for a token. Nothing was timed.
