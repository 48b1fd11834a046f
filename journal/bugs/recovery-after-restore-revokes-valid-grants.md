# A recovery after a restore revoked valid grants

## Who found it

A model tester, on the running programs.

## How it showed

A log was recovered, and a patient and an app were each held once. It was later restored, and everything was granted
anew. The next recovery revoked that patient's grant, and no ticket of that app worked again.

## Cause

Each recovery has a band of a cell's turns. A restore counts recoveries from zero again, but left the cells in their old
bands. Such a cell looked like one that had used up its band with holds.

## Fix

`recover start` puts such a cell back at the start of the present band. To do that in the restore would not have mended
states that are restored already, and each node applies a restore by its own release. No host follows the prepared state
yet, so a cell may fall there. The stored rows of changes would raise it again at the next start, and are dropped.

An app's cell is put back even with no restore, since one that had been held over 223 times met the same fault.

## Test

`RecoveryTest.aHoldBetweenARecoveryAndARestoreCostsNoTicketInTheNextRecovery`, for a grant and for an app.
`recovery.pml` was not extended to this step.

## Cost

Such a recovery writes the pages of cells twice. Not timed. Tickets that an earlier recovery has lost stay lost.
