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
There was no time to try one. A run should count only if it has the newest version itself. `Reconciler.findPatients`
adds the known deletion to every run that has the id, so a plan cannot tell that yet.

## Test
`IncompleteKnowledgeIT.aDeletedConsentsGrantOutlastsAnExportThatStillHasThatConsent` is the expected failure.
