# C12. An opt-out kept a grant to write

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
An opt-out with a permit to read Observations left `patient/Observation.write` live.

## Cause
Only a scope's type was compared with the permit.

## Fix
A scope is kept only if it reads or searches.

## Test
`WithdrawnAccessIT.anOptOutKeepsOnlyTheGrantsThatRead` failed on release 0.3.0, and passes now. The script that first showed the bug now exits with 0.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it: `anOptOutKeepsOnlyTheGrantsThatRead`.
