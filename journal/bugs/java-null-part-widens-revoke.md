# C13. A null part widened a revoke in Java

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
`new Target(patient, app, null)` revoked every scope.

## Cause
The constructor turned null into an absent part, for the sake of JSON.

## Fix
It refuses null, and JSON has a factory of its own.

## Test
`TargetTest.aNullPartIsRefusedAndWidensNothing` failed on release 0.3.0, and passes now. The script that first showed the bug now exits with 0.

## Cost
A program that passes null must pass `""`.
