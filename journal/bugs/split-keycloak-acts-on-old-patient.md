# A Keycloak node that was cut off acted on a user's former patient

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
Two nodes shared a database, and lost the link between them. A user's patient id was corrected on one. The other then revoked the user's new, valid
grant, and made a grant for the former patient. A renamed scope turned out to lose its new grant in the same way.

## Cause
The provider read the consents from the database, but the patient and the names from caches that had missed the change.

## Fix
Every change of a consent reads the user from their own store. So does a request for a token, unless the scope's row has the cached patient. A node whose
name for the client or the scope is not the database's answers 503, and neither grants nor revokes.

## Test
`KeycloakGrantsIT.OnTwoNodes.aNodeThatMissedAChangeOfPatientEndsNoValidGrantAndMakesNoneForTheOldPatient` and `aNodeThatMissedARenameEndsNoValidGrant`.
Both were seen to fail without the fix. The tester's script, which cuts two real nodes apart, now exits with 0.

## Cost
A change of a consent asks the user's directory, if they have one, whatever the cache holds. The provider uses one more of Keycloak's internal classes.
