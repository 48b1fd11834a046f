# C7. An old permit under a new id undid a withdrawal

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
After a withdrawal, the old permit was sent again by POST. It got 201, and the grant was live again.

## Cause
A permit's date was compared only with withdrawals under its own id.

## Fix
It is compared with every Consent of the patient that withdrew that grant. An old record that is imported as withdrawn bars nothing.

## Test
`HapiJpaIT.anOldPermitUnderANewIdUndoesNoWithdrawalButAnImportInAnyOrderWorks` failed on release 0.3.0, and passes now. The script that first showed
the bug now exits with 0.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it:
`anOldPermitUnderANewIdUndoesNoWithdrawalButAnImportInAnyOrderWorks`.
