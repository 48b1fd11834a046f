# G1. A cascade within a transaction left the grant live

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A transaction Bundle deleted a Patient with its Consent. The answer was 204, and the grant stayed live.

## Cause
The interceptor waited for HAPI's last hook on the deletion. A cascade commits by itself, while the Bundle holds that hook back until its own end.

## Fix
A deletion whose hook is being held back is not waited for. Any other that commits unconfirmed is applied after the commit; no test reaches that.

## Test
`HapiJpaIT.aCascadeWithinATransactionEndsTheGrant` failed on release 0.3.0, and passes now. The script that first showed the bug now exits with 0.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it: `aCascadeWithinATransactionEndsTheGrant`.
