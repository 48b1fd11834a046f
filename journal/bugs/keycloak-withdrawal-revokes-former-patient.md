# A withdrawal revoked a former patient's grants

## Who found it
A model tester, who tried to break an earlier fix.

## How it showed
A user was linked to the right patient after a revoke. Their later withdrawal ended the wrong patient's grants.

## Cause
An earlier fix kept the row of a scope that had left the consent, and the withdrawal took its patient.

## Fix
Such rows are dropped before a withdrawal.

## Test
`KeycloakGrantsIT.aWithdrawalEndsNothingOfAPatientWhomOnlyAnEndedScopeNamed`. I made no run of it without the fix.

## Cost
Not measured.
