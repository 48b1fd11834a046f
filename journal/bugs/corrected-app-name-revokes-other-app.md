# A corrected name went on linking two apps

## Who found it
A model tester, on release 0.6.0.

## How it showed
A Consent had another app's reference, and its next version corrected that. A later withdrawal or denial revoked the
other app's grant too.

## Cause
Only `entered-in-error` dropped a pair of names.

## Fix
A pair that no newest version gives is in doubt once one of its names is used in another way. A correction looks just
like a rename, after which the old name must still be stopped. So such a pair holds the other grant, and revokes
nothing.

## Test
`ExportProofIT.aNameThatWasCorrectedOnlyHoldsTheOtherApp`. It fails on the jars of 0.6.0.

## Cost
The other app's valid grant is held until someone uses `--release`.
