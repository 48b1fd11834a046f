# C12. A deletion was ignored after a server's numbers began again

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A deletion with the number 2 and no time lost to the known version 5, with exit status 0.

## Cause
The higher number wins, and nothing said that this was all that decided it.

## Fix
Such a version is named, unless the one after it is in the same files. With `--overrule` it counts as the newest. See [the
design](../timing-a-withdrawal.md).

## Test
`WithdrawnAccessIT.aDeletionThatLosesOnlyByItsNumberIsNamedUntilItOverrules` failed on release 0.3.0, and passes now. The script that first showed the
bug now exits with 0.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it: `aDeletionThatLosesOnlyByItsNumberIsNamedUntilItOverrules`.
