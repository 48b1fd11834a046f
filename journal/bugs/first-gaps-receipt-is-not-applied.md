# A receipt from the first gap was not applied after a second recovery

## Who found it

A model tester.

## How it showed

`recover apply --evidence` said that the revoked grant had been given since, and left it. `recover confirm` then freed
its ticket.

## Cause

The command compared a receipt's time with the last gap alone.

## Fix

Each dropped revoke belongs to the last gap that had begun when it was accepted. It ends the grants that were carried
over that gap, as their tickets show, and none that was given later.

## Test

`LateEvidenceIT.theFirstGapStillCountsAfterASecondRecovery` failed without the fix.

## Cost

One more request after a second recovery. Not timed.
