# H26: a cut transfer looked whole

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A handler went on after a `transfer` was revoked half way. The response ended properly, with half a line joined to the
next patient's.

## Cause
Only records reset the connection when they were cut.

## Fix
Any call that fails after part of it has left does so. A revoked transfer is counted as left out.

## Test
`ExportIT.aTransferThatIsRevokedHalfWayCutsTheResponseOffWhateverItsHandlerDoes` failed with the jar of 0.3.0. Its
script then exited with 0.
