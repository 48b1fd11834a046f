# Open: an older export revokes a grant that is held for a missing page

## Who found it
A model tester.

## How it showed
A history had a Consent's deletion, and lacked the page of its replacement. An export from before the deletion was then
loaded again, and revoked the held grant. All pages later gave only a new ticket.

## Cause
A run settles that hold if it has the withdrawing Consent's id, in any version. A second form came from
[a fix that is now undone](deletion-on-incomplete-page-stays-held.md).

## Fix
[A patch that is not applied](older-export-revokes-held-deletion.patch)
has the hold name the Consent that took the grant away. A run settles it only if it has itself read that
Consent's newest version, or that of a later one about the grant. By the code, the holds for a withdrawal, a draft, a
denial and a file that may be a part have the same mistake, and the patch covers them. It passed the lint, and is
otherwise untested: a stale class in the build directory hid the new `Plan` from both runs of the tests.

## Test
`IncompleteKnowledgeIT.aDeletedConsentsGrantOutlastsAnExportThatStillHasThatConsent` is the expected failure.
