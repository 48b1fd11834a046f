# A denial that was never stored goes on barring permits

## Who found it
An independent tester, a model, by reading. The fixer's test confirmed it.

## How it showed
HAPI stopped after the log had accepted a new denial, and before its commit. The patient's active permit had no grant, even after it was changed and saved.

## Cause
The denial is on the patient's record as provisional, and only the server that wrote it knows that it is to be taken back. If that server chose the id,
nobody can withdraw it either.

## Why it is open
No fix was built. Another server would have to learn that the transaction is over without its entry. The record would need the entry's key for that, which
is a new format, and a missing entry proves nothing after HAPI's database has been restored. A wrong guess would lift a stored denial. As it is, the fault
leaves less access, and a permit with a later `dateTime` gets its grant.

## Test
`HapiCommitsIT.aKilledDenialBarsNoStoredConsent` is an expected failure. `aKilledDenialGivesWayToALaterPermit` shows the remedy.
