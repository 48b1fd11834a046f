# A silent directory held up a withdrawal without end

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
The directory was paused, and a user withdrew a consent. After 45 s there was no answer, the grant was live, and the app's refreshes succeeded.

## Cause
The [fix for stale caches](split-keycloak-acts-on-old-patient.md) asked the directory before anything else, and Keycloak sets no limit on that by default.

## Fix
The question is put on another thread, and the request waits 3 s for it. It then goes on as [after a failure](ldap-outage-acts-on-old-patient.md).

## Test
`KeycloakGrantsIT.WithADirectory.aWithdrawalDuringAnOutageEndsThePatientsGrantAndNoOther`, whose silent case timed out without the fix.

## Cost
Each question takes a second connection to the database, and at most eight are put at once. A silent directory holds those eight until it answers or its
read timeout passes, and users of other directories then get the same treatment as its own.
