# C12. A run that failed took its warnings with it

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A run exited with 3 after it had written its records. Neither it nor its repeat named any of 50 denials that had missed a live grant.

## Cause
Such a doubt is raised only when a denial is first loaded.

## Fix
The record marks the Consent until the run has ended, and a marked one is doubted again. See [the design](../timing-a-withdrawal.md).

## Test
`WithdrawnAccessIT.aRunThatFailsLeavesItsDoubtsToTheNext` failed on release 0.3.0, and passes now. The script that first showed the bug now exits with
0.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it: `aRunThatFailsLeavesItsDoubtsToTheNext`.

## Cost
A patient with such a doubt costs one more write.
