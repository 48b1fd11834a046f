# After a rename, a withdrawal missed the grants under the old name

## Who found it
The model that made a rename hold its grants.

## How it showed
Their data was never purged, and a request to grant brought the old tickets back.

## Cause
Keycloak forgot the old name as soon as the hold was placed.

## Fix
The table `FENCELINE_LOST` keeps each such grant. Whatever would have revoked it before the rename does so now.

## Test
`KeycloakGrantsIT.whatWouldHaveRevokedAGrantDoesSoAfterARenameToo`. I made no run of it without the fix.

## What failed, and what is left
A model tester found two faults in my first version. The step for a deleted user had no caller
(`deletingAUserEndsTheGrantsWhoseConsentsAnImportDropped`). Deleting the renamed client also revoked a grant that a
portal had given again under the old name. Such a revoke now needs the hold to be open still
(`deletingARenamedAppSparesAGrantThatWasGivenAgainUnderItsOldName`).

## Cost
A new table, and up to three more statements for a consent or a withdrawal. They were not timed.
