# Deleting a carer revoked the grant of a user whom an import had overwritten

## Who found it
A model tester.

## How it showed
The carer's account named the same patient, and had never consented. Its deletion ended a grant that nobody withdrew.

## Cause
[An earlier fix](renamed-apps-grants-stay-held.md) took any user of the patient for the successor of one whose id was
gone.

## Fix
A lost user's rows keep a digest of the realm and the username in place of the id. Only the deletion of a user with that
name and that patient revokes them.

## Test
`KeycloakGrantsIT.deletingACarerEndsNoGrantOfAUserWhomAnImportOverwrote` failed without the fix.

## What is left
If the user comes back under another name, or under another id before this fix, the deletion leaves the grant held. A
withdrawal still revokes it.

## Cost
One more statement for each user who is lost, which was not timed.
