# A mistyped mapper revoked grants

## Who found it
A model tester, on release 0.6.0. The same tester gave the leads about directories and unlinked users.

## How it showed
An administrator typed `Patient` for `patient`. Each app that refreshed a token before the correction lost its grant.

## Cause
The provider took an attribute that did not name the patient for a decision about that user. It did the same when a
directory's mapper or an identity provider wrote the attribute.

## Fix
Only an administrator's edit of that user revokes. In every other case the grant is held as a lost consent's, and a new
Yes gives the same ticket. A withdrawal meanwhile still revokes. If the user has another patient by then and the hold
was lifted, the withdrawal only holds, since the grant may be that patient's own. A missing user's hold is now also
lifted once the user is unlinked from the directory.

## What failed
My first version asked the log at once, as a deletion does. A directory's sync writes the attribute while its
transaction is already committing, so the sync failed with "Transaction already completed". The new test found that, and
such holds now go through the outbox. I also weighed leaving the consent in place during the typo. That needs a second
kind of row and has a race with the lift, so it was not built.

## Test
Four tests in `KeycloakMistakesIT` cover the scope's mapper, a withdrawal meanwhile, a directory's mapper and an
unlinked user. I did not run them without the fix.

## Cost
Users whose apps refreshed during the mistake must consent again. A patient whom a directory or SCIM really takes from a
user leaves a hold, which an operator must revoke to purge the data.
