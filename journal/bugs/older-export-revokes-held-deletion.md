# An older export revoked a grant that was held for a missing page

## Who found it
A model tester.

## How it showed
A history had a Consent's deletion, and lacked the page of its replacement. An export from before the deletion was then
loaded again, and revoked the held grant. All pages later gave only a new ticket.

## Cause
A run settled that hold if it had the withdrawing Consent's id, in any version. A second form came from
[a fix that is now undone](deletion-on-incomplete-page-stays-held.md).

## Fix
The hold names the Consent that took the grant away. Files settle it only if they have that Consent's newest version, or
that of a later one about the grant. The holds for a withdrawal, a draft, a denial and a file that may be a part had the
same mistake. A server's writes settle a hold as before.

## What failed
The first form of the fix failed `ConsentModelIT` twice, each time with a grant that stayed held. A third fault
showed in the code.

- Files that withdrew a held grant, and could not settle its hold, did not name the remedy. They now do. I also found
  there that a denial which had since been closed could no longer settle its own hold.
- A hold could name a Consent of which the pages had only an old version, so that all pages did not settle it. It now
  names one whose newest version the run has read.
- A hold that an earlier release placed names no Consent, so an older export with a former, withdrawn Consent still
  settled it. Such a hold now counts as being for the last Consent on record to take the grant away. If several of those
  lack `meta.lastUpdated`, nothing shows which that is, and the choice can be wrong.

## Test
In `IncompleteKnowledgeIT`, `aDeletedConsentsGrantOutlastsAnExportThatStillHasThatConsent` was the expected failure.
`anOlderExportSettlesNoHold`, `anOlderExportSettlesNoHoldOfAnEarlierRelease`,
`aLaterWithdrawalSettlesTheHoldForAnEarlierOne` and `aHoldForADenialThatIsClosedLaterGivesWayToAWithdrawal` are new.
`norDoesOneWhoseConsentsHaveNoTimeOfWriting` is the expected failure for what is left.

## Cost
If either Consent lacks `meta.lastUpdated`, another Consent's withdrawal no longer settles the hold by itself. Nothing was
timed.

## The fix in 0.6.0

The fix above was replaced by [one rule for the age of exports](../newer-exports.md). A hold of an earlier release now waits for
proof against every Consent that takes its grant away, so nothing has to be guessed.
`norDoesOneWhoseConsentsHaveNoTimeOfWriting` passes, and this is closed.
