# C1. Overlapping refreshes brought a revoked grant back

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
After an app was revoked, its overlapping refreshes made a grant live again for 30 and 36 of 100 patients. A refresh beside a patient's narrowing
brought the removed scope back too.

## Cause
To drop a dead scope, the mapper wrote back the rest of a cached consent. A scope that another request had just dropped then looked newly agreed.

## Fix
The removal names only its own scope, and every change reads the consent again under a lock. A Yes only adds to what is stored. See [the
design](../who-may-grant-in-keycloak.md).

## Test
Each of the four tests in `KeycloakGrantsIT.OnTwoNodes` passes. The two scripts now give 0 of 100 and 0 of 200 patients.

Checked again with the Keycloak provider of release 0.3.0 in place of today's. These failed on it:
`aRefreshThatReadTheConsentBeforeAnotherChangedItGrantsNothing`, `aRefreshPutsBackNoScopeThatThePatientTookOut`,
`aYesTakesOutNoScopeThatWasAgreedOnAnotherNode`.

## Cost
A change of a consent locks all of that user's consents.
