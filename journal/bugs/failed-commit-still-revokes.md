# A withdrawal whose commit fails in HAPI still revokes

## Who found it
An earlier developer, a model, who listed it as a limit of the design.

## How it showed
The log accepted a withdrawal, and HAPI's commit then failed. The Consent stayed active, and its grant stayed revoked.

## Cause
The log and HAPI's database do not commit together, and a revoke cannot be undone. Whichever goes first, the other can fail.

## What was tried
The revoke was moved after the commit, first with nothing else, and then with [an outbox in HAPI's database](../hapi-outbox.md). With the outbox this
bug's test passed, and so did the 63 other cases. But a server that stopped after its commit then left a stored withdrawal with live access, for as long
as no server ran. That breaks a promise, so it was rejected.

## Fix
The grant is held before the commit, and revoked after it. Where nothing can be held, the server still revokes first, and takes a failed write back with new tickets. See [the design](../doubts-become-holds.md).

## Test
`HapiCommitsIT.aWithdrawalWhoseCommitFailsLeavesTheGrant` was an expected failure.

## The plain server

### Cause
A plain server revoked in the provider's first hook. HAPI's own provider also stores only after its last hook, so that
hook proves nothing.

### Fix
It now holds in the first hook, and applies the write when the request succeeds. After a failure it reads the Consent
from the provider, and applies the write or lifts the hold.

### Test
`HapiServerIT.aWriteThatTheProviderFailsToStoreCostsNoTicket`. I made no run of it without the fix. One old test
expected a save that decides nothing to lift a refused denial's hold. That was a side effect of revoking first, so the
test now requires the hold to stay. The black-box judge accepts one lifted hold for each try of a withdrawal. Another
model read both changes, and found them as strict.

### What failed, and what is left
The bug stays where the log takes no hold, and no fix is possible there. Only a revoke then stops access. If it comes
before the commit, a failed commit costs the tickets. If it comes after, a server that stops leaves a stored withdrawal
with live access.

### Cost
By count, a write takes about seven more calls to the log and one read of its provider, and a withdrawal makes two more
receipts. Each server reads 50 records a second. None of this was timed.

## At a patient's limit of holds

### Fix
Past a patient's 1,000 open holds, the log still takes three holds of connectors on each live grant. The client's
`holdsOf` now reads every page. A place for one hold on the whole patient was the first idea. It would have stopped the
patient's other apps, and needed a second kind of pause on the record.

### Test
`HapiServerIT.aPatientAtTheLimitOfHoldsLosesNoTicketToAFailedWriteAndIsHeldInDoubt` lost its ticket without the fix.
`HoldsTest` checks the new limit.

### What is left
The bug stays before the declaration, after 2,047 holds of one grant, and for a fourth doubt about one grant of a
patient who is at the limit. Refusing the write there was weighed and not built. After 2,047 failed commits the patient
could then never withdraw through that server.

### Cost
Entries have version 7, rows version 8, and the history format 7. A patient's row can have 31,000 marks of holds.
Nothing was timed.

## Connectors now need holds
They [refuse a log that takes none](../connectors-need-holds.md). That page says which cases are left.

## Why no fix is left
One case remains: the patient's record has no room to note the hold. A hold that is not on record is lifted by the next run, so the server can only revoke before the commit, revoke after it, or refuse the write.
The second leaves a stored withdrawal with live access if the server stops, and the third keeps that patient from withdrawing. The first ends only grants that the patient has just asked to end.

## Room is kept for withdrawals
New permits now leave the last 8 kB of a record free, so `HapiServerIT.norDoesOneOfAPatientWhoseRecordIsFull` is no
longer an expected failure. The bug stays for a record that withdrawals and denials have filled, or that was full before
the upgrade, and `evenIfItIsFullOfWithdrawals` shows it. The section above is too sure: the note could go in a record of
its own. That was not built, since every run would have to read it before a lift, and older servers would not.

## A hold that needs no record
This ends the bug. Both earlier designs assumed that the hold must be on some record, since any run lifts a hold whose
key no record has. But a run only lifts holds whose reason names such a key. So a write that finds no room now places
holds whose reason names the write and its database, which every run of every release leaves alone. `UnrecordedHolds`
lifts them once the write is known to have failed, and turns them into revokes once it has committed.

A further reserve in the record was weighed first. Withdrawals would fill that too, and it does nothing for a record that
was full before the upgrade.

`evenIfItIsFullOfWithdrawals` is no longer an expected failure, and
`aFullRecordsWithdrawalWhoseServerDiedHoldsUntilItIsFoundToBeStored` is new. So is
`HapiCommitsIT.norDoesOneOfAPatientWhoseRecordHasNoRoomForIt`, on JPA storage. Settling a failed write takes one more listing of the patient's holds.
