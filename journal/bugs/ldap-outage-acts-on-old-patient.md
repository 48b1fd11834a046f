# Keycloak acted on a former patient when a directory failed or lost the user

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
A directory had corrected a user's patient id, which Keycloak always read from there. While the directory was down, a consent got a live ticket of the
former patient. A withdrawal revoked that patient's own grant, and left the right one's live. With no fault at all, deleting the user from the directory
revoked the former patient's grant too.

## Cause
Keycloak's imported copy keeps the former id until a sync. Keycloak returns that copy when the directory fails, and passes it to the deletion. The
[fix for stale caches](split-keycloak-acts-on-old-patient.md) took it for the directory's word.

## Fix
`DirectoryUser` tells an answer from a failure. After a failure the user stands for no patient: a withdrawal revokes by its consent's rows, and any step
that has no row gets 503. For a user who is gone, the copy counts only if none of their rows names another patient. The deletion of a client, a scope or a
provider follows that rule too.

## Test
The four tests of `KeycloakGrantsIT.WithADirectory`, each of which was seen to fail without the fix.

## Cost
No new consent can be given while the user's directory is away, even if the mapper reads only Keycloak's copy.
