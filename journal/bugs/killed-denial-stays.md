# A denial that was never stored goes on barring permits

## Who found it
An independent tester, a model, by reading. The fixer's test confirmed it.

## How it showed
HAPI stopped after the log had accepted a new denial, and before its commit. The patient's active permit had no grant, even after it was changed and saved.

## Cause
The denial is on the patient's record as provisional, and only the server that wrote it knows that it is to be taken back. If that server chose the id,
nobody can withdraw it either.

## Fix
An uncommitted denial only holds. Any server finds that hold in the log, and lifts it once the database shows that the transaction is over. See [the design](../doubts-become-holds.md).

## Test
`HapiCommitsIT.aKilledDenialBarsNoStoredConsentAndEndsNoGrantFromElsewhere` replaces an expected failure.

## Without holds, and on a plain server

### Cause
What undoes such a write was only in its server's memory.

### Fix
A plain server now holds, and any server lifts that hold 30 s later if its provider lacks the denial. Where nothing can
be held, the retraction is written to the log first, and any server carries it out. It is kept apart from the patient's
record, which programs of 0.4.0 must still read.

### Test
`HapiWithoutHoldsIT.aKilledDenialBarsNoPermit` was an expected failure, and passes unchanged.
`HapiServerIT.aDenialWhoseServerDiedOnlyHoldsUntilItIsFoundToBeStored` is new.

### What failed, and what is left
No provider can say that a write is over. A denial that stalls for over 30 s, is then stored, and whose server dies at
once, leaves access live until some server looks again. They look for ten minutes. A plain server without holds has no
test.

### Cost
A server on JPA storage makes one more call a second. It was not timed.
