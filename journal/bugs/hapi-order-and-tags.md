# G2. The interceptor ran too early, and refused a tag on an old version

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
On HAPI 8.4 it ran before an interceptor of order -100, so a deletion that the other refused still revoked. `$meta-add` on an old version got 409.

## Cause
HAPI sorts by subtracting, which overflowed. A tag was taken for a new write of that version.

## Fix
The order is a million, and a write that changes only tags is passed over.

## Test
Each of `HapiJpaIT.anInterceptorOfNegativeOrderRefusesADeletionBeforeItRevokes` and `aTagOnAnOldVersionChangesNothing` failed on release 0.3.0, and
passes now.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it: `aTagOnAnOldVersionChangesNothing`,
`anInterceptorOfNegativeOrderRefusesADeletionBeforeItRevokes`.
