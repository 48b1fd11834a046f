# C10. A denial missed an app's other name

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A denial of an app's identifier left a grant under its reference live, though a permit had given both names.

## Cause
The names were mapped one way only, and only while that permit stood.

## Fix
They are mapped both ways, and the record keeps them.

## Test
`WithdrawnAccessIT.aDenialCoversBothNamesOfAnAppEvenAfterThePermitThatGaveThemIsGone` failed on release 0.3.0, and passes now. The script that first
showed the bug now exits with 0.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it:
`aDenialCoversBothNamesOfAnAppEvenAfterThePermitThatGaveThemIsGone`.
