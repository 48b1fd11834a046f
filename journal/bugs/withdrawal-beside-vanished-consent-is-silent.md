# A deleted Consent kept a withdrawn grant live

## Who found it
A model tester, on release 0.6.0.

## How it showed
A portal replaced a Consent by deleting it, and the patient later withdrew its successor. Every night's whole export was
loaded, and her grant stayed live with status 0.

## Cause
A search shows no deletion, and the record kept a permit for good.

## Fix
`Absences` marks a permit that a newer whole export lacks. A grant that rests only on such permits is held, and a second
export with a later time and a later withdrawal revokes it. See [the decision](../revoking-on-proof.md).

## Test
`ExportProofIT.aWithdrawalBesideAVanishedConsentStopsAccessAndTheNextExportRevokes` and
`aConsentThatExportsSkipKeepsItsTicket`, which fail on the jars of 0.6.0, and the model `absent.pml`.

## Cost
Someone who gives `--whole` with files that are not whole can now get holds, which the command names.

## What is left
See [a patient's last Consent](deleted-last-consent-stays-live.md).
