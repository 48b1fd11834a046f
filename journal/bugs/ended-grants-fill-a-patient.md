# Open: ended grants fill a patient's row for good

## Who found it
A model that read [the page on confined tokens](one-app-uses-up-a-patient.md), which ends with it.

## Cause
A patient's row keeps each grant that she has ever had, since it holds that grant's epoch, and has room for 10,000. One token for all apps can use that up, and so can ten confined apps together.

## Why it is open
No fix was built. A share for each app would refuse grants that 0.6.0 takes, and made-up apps would get round it. A grant that only wider revokes have ended has an epoch that follows from those, so its place could be freed.
But its entry also says in which epochs it was granted, which a patient's history and the lists of the affected read.

## Test
`FullPatientTest` is an expected failure.
