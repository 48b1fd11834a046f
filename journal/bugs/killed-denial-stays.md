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
