# C12. A Consent said nothing of a grant under Patient/ID

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A withdrawal in a file exited with 0, and a denial on HAPI got a plain 201, beside a live grant under the other spelling.

## Cause
Only denials looked there, and the interceptor dropped every doubt.

## Fix
Withdrawals look too, and the interceptor sends each doubt as a `Warning` header and logs it. A 422 would also have kept the denial from ending the
grants that it does cover.

## Test
Each of `WithdrawnAccessIT.aWithdrawalNamesItsGrantUnderThePatientsOtherSpelling` and
`HapiServerIT.aWriteThatLeavesAGrantUnderTheOtherSpellingWarnsOfIt` failed on release 0.3.0, and passes now. The script that first showed the bug now
exits with 0.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it: `aWithdrawalNamesItsGrantUnderThePatientsOtherSpelling`.

## Cost
Each withdrawn grant adds one item to a batch of lookups.
