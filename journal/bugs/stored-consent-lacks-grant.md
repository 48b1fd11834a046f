# A Consent that HAPI had committed got no grant

## Who found it
An earlier developer, a model, who listed it as a limit of the design.

## How it showed
The log went out of reach just after HAPI's commit. The caller got 503, and the active Consent had no grant until it was saved again.

## Cause
Nothing tried again. A first fix did so from memory, which left the case of a server that stops. The log had the write as provisional, and only HAPI's
database knew whether it was committed.

## Fix
Each transaction stores its Consents in [an outbox](../hapi-outbox.md), from which any server sends them until the log takes them. A late write overrules
nothing and moves no end that others have set since it was written, and a revoke that came meanwhile bars it.

## On a plain server
Its provider may keep or undo a write whose hook throws, so a retry seemed unsafe. The hook now does not throw, and the 503 is raised as the server answers. The write is then certainly kept, and is sent
from memory. If that server stops first, its caller has had the 503. `HapiServerIT.aConsentWhoseGrantFailedAfterItWasStoredGetsItLater` was an expected failure.

## Test
In `HapiCommitsIT`, `aConsentWhoseGrantFailedAfterItsCommitGetsItLater` and `aConsentWhoseServerDiedAfterItsCommitGetsItsGrant` were expected failures.
They slept for 2 s, which was enough to show that nothing came. They now wait up to 12 s, which follows from the sweeps and the client's patience.
`aGrantThatIsMadeLateUndoesNoRevoke` and `aWithdrawalThatIsSentLateEndsNoGrantThatWasMadeSince` check the other side.
`savingAConsentAgainGivesAGrantThatItNeverGot` now stores its Consent without the interceptor, since the outbox would otherwise pass it.

## Cost
A table in HAPI's database, two threads, and one query a second.

## A plain server that stops

### Cause
Nothing outside the server's memory knew of the write.

### Fix
The log notes each write before it is stored. Any server compares those notes with what its provider serves.

### Test
`HapiServerIT.aConsentWhoseServerStoppedAfterStoringItGetsItsGrant` was an expected failure, and passes unchanged. The
wait for a retry is 12 s again, where it had grown to a minute.

### What failed, and what is left
I took the bug off the list, and a model tester showed that it stays if the provider makes the id as it stores. There is
then nothing to read by. A search by patient might find the Consent, and I had no time to try that.
`aConsentThatHadNoIdWhenItsServerDiedGetsItsGrant` is the expected failure.

### Cost
See [failed-commit-still-revokes](failed-commit-still-revokes.md).

## A Consent that had no id

### Fix
`PostedConsents` searches the provider by patient for a Consent that says the same, whose id the log does not know, and
that is not stamped before the write. It notes that id in the write, which then goes on as any other.

### Test
`aConsentThatHadNoIdWhenItsServerDiedGetsItsGrant` is no longer an expected failure. It failed without the fix, as did
`aConsentThatWasFoundByItsPatientEndsWithItsDeletion` and `aDenialWithoutAnIdIsNotTakenForAnEarlierOneThatSaysTheSame`.

### What is left
A provider that has no such search cannot be asked at all. HAPI's own provider stamps nothing, which I had not expected.
There, a Consent from before the interceptor looks like a new one that says the same. If the write counts from its own
time, taking one for the other could revoke on a guess, or undo a revoke. Such a write gives nothing, and its holds
stay. `anUndatedConsentThatHadNeitherIdNorStampGetsItsGrant` is the expected failure.

### Cost
Each server makes about ten searches in the first ten minutes of such a write, and twelve more in its 30 days. Nothing
was timed.

## The refusal that ended it

### Fix
A plain server answers 422 if a Consent has no id at its first hook. That deleted `PostedConsents` and the search of the
provider. HAPI's own provider sets the id first, so a POST to it works as before. A refused denial or withdrawal holds
the grants that it may cover, as any refused denial does. Storing it would have left holds that nothing could settle.

### Test
`aConsentWithoutAnIdIsRefusedBeforeItIsStored` and `aNoThatIsRefusedForLackOfAnIdStillStopsAccess` failed in all five
cases without the fix. They replace the five tests of the search, which all began with a write that is now refused.

### Cost
A provider that leaves the id to its database must choose it earlier. A note without an id, from an earlier release's
server that died, still opens. It keeps its holds and gives nothing until that Consent is saved again.
