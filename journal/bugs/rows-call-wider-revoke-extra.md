# `verify --rows` refused a sound bundle

## Who found it
An independent tester, a model, who tried the auditor's tools.

## How it showed
Two rows were revoked under a case, and then their whole app. `verify --rows` exited with 1, since the last receipt was
"in no row".

## Cause
A wider revoke counted as covering a row only if that row had no revoke of its own.

## Fix
It counts for every row that it covers.

## Test
`EvidenceIT` has the case.
