# R3: `verify --rows` called revoked grants not revoked

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
An app was revoked as a whole, and the bundle was checked against a file of its grants. Every row was "NOT REVOKED in
this bundle".

## Cause
`SheetCheck` compared targets for equality.

## Fix
A revoke of the row's patient, app or pair covers it, and is then not counted as extra. The result says how many rows
only a wider revoke covers, so that an auditor still sees a revoke that went further than the file.

## Test
`EvidenceIT.aWiderRevokeCoversTheRowsBeneathItAndNoOthers` failed before the fix.
