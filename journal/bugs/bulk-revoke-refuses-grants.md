# A bulk revoke at full speed has grants refused

## Who found it
A model that compared the documents, since one promises that no caller harms another.

## How it showed
While more than 8 batches of revokes wait at a node, or one waits at the leader, other callers' grants and lookups get 429.

## Cause
`Admission` and `Intake` both put revokes first, without a floor for the rest. `revoke --file` sends one batch at a time, so it takes several such
commands, or a program that sends batches side by side.

## Why it is open
No fix was built. Changing `Admission` would pass this bug's test and help nobody, since the leader refuses as well. Both need a small reserve for single
grants and lookups. `RevokesFirstTest.smallGrantsAndQueriesAreRefusedUntilTheBatchesAreIn` requires that there is none, so it must be replaced, and the
cost to revokes must be timed on a quiet machine.

## Test
`AdmissionTest.aBulkRevokeLeavesRoomForAGrant` is an expected failure.
