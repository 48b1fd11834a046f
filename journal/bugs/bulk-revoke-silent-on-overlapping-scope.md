# C12. A bulk revoke said nothing of an overlapping scope

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A file that revoked `labs` exited with 0 beside a live `labs meds`.

## Cause
It looked only under the patient's other spelling.

## Fix
It previews its own rows too, 100 at a time, since the log stops looking after about 1,000 ordinary patients.

## Test
`BulkResultsIT.pointsOutAnOverlappingScopeOnAnyRow` failed on release 0.3.0, and passes now. The script that first showed the bug now exits with 0.

## Cost
A file of single grants makes one more request for each 100 rows, after its revokes. That was not timed.
