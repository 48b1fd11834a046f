# C13. Narrowing a Consent put off a portal's end

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A write that only removed another type moved a portal's end from one hour to 2041.

## Cause
Any change of the permits let all of the Consent's grants be extended.

## Fix
That is now decided for each grant.

## Test
`HapiJpaIT.takingAnotherTypeOutPutsOffNoEnd` failed on release 0.3.0, and passes now. The script that first showed the bug now exits with 0.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it: `takingAnotherTypeOutPutsOffNoEnd`.
