# An old permit undid a withdrawal on HAPI

## Who found it
An independent tester, a model, who tried the fixes for Consents on a real HAPI server.

## How it showed
A Consent was withdrawn by an end in the past. Its old version was PUT again, got 200, and gave the grant again. An old
permit also got 200 while a short new Consent was live, and outlasted it.

## Cause
A permit of the stored version excused the refusal even if it was past its end. And the check for a revived grant was
skipped whenever the grant was live.

## Fix
Only a stored permit in force excuses a refusal. The check is skipped only if that same Consent already gives the live
grant.

## Test
`HapiJpaIT.anOldPermitUndoesNoWithdrawalByAnEndInThePast` and both cases of
`anOldPermitUndoesNoWithdrawalWhileAShorterOneIsLive` failed before the fix.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it: `anOldPermitUndoesNoWithdrawalWhileAShorterOneIsLive`,
`anOldPermitUndoesNoWithdrawalByAnEndInThePast`.
