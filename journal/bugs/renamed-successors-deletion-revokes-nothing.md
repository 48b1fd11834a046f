# Deleting a user who came back and was renamed left their lost grant

## Who found it
A model tester.

## How it showed
An import overwrote a user without their consent, so their grant was held. The user's username was changed later, and
their account was then deleted. The lost grant was not revoked. It stayed held, or live if its hold had been lifted.

## Cause
[An earlier fix](carers-deletion-revokes-imported-consent.md) keeps an overwritten user's lost grants under their
username. Nothing passed them to the user who came back, and a deletion looked them up by the name that the user had by
then. Two more faults had the same cause. Taking the patient's id out of that user's attribute revoked nothing, and
deleting a later user with the old username and the same patient revoked the grant.

## Fix
Before a user's username or patient is first written in a transaction, the provider looks for lost grants under that
name and patient. At the commit they pass to the user's id, under the user's lock. A deletion finds them by the same rule.
No stored format changes.

Passing them on when a user is added was weighed and not built. The new user has no patient yet at that point, so a
namesake of another patient would take them. It would also miss the users who have come back already.

## Test
These tests of `KeycloakGrantsIT` failed without the fix:

- `deletingAUserWhoCameBackAndWasRenamedEndsTheirLostGrant`
- `unlinkingAUserWhoCameBackEndsTheirLostGrant`
- `whoeverTakesTheOldNameOfAUserWhoCameBackEndsNoGrantOfTheirs`

`aNamesakeOfAnotherPatientTakesOverNoLostGrant` checks that nobody else takes them.

## What was left
Both points were from the code, and were not run. A user who was renamed before this fix is not recognised, though a
withdrawal still revokes the grant. Removing all of a directory's imported users leaves a returned user's lost grant held,
unless their username or patient has been written since they came back.

## Cost
A write of a username or a patient's id takes one more indexed query, which was not timed.

## Removing a directory's users

### Cause
The bulk removal finds lost grants by their users' ids. A user whom Keycloak has only imported anew has had nothing
written since, so their lost grants were still kept under their name.

### Fix
The removal first passes those grants to each imported user who has that name and the same patient. It reads the
directory's usernames once, and asks the directory only about the users whose names match.

### Test
`removingImportedUsersEndsTheLostGrantOfOneWhoCameBack` failed without the fix, both when the users were removed and when
their directory was. Its third case checks that a namesake of another patient ends nothing.

### What stays
Nothing ties a user who was renamed under an earlier release to their old name. Their lost grant stays held, so no data
flows, and a withdrawal still revokes it.
