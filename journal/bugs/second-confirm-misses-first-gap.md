# A corrected export held nothing for a break in the first of two gaps

## Who found it

A model tester.

## How it showed

After a second recovery, a wrong export confirmed a grant that the first gap had revoked and given again. The corrected
export exited with 0, and the old ticket stayed free.

## Cause

The command looked for a break in the last gap alone, although the log dates each grant against the first gap that it
crossed.

## Fix

The command finds the breaks for each gap, and judges each grant by its own first gap. A grant that was given between
the recoveries is thus not held.

## Test

`LateEvidenceIT.theFirstGapStillCountsAfterASecondRecovery` failed without the fix.

## Cost

If the gaps give different answers, the command lists the recovered grants once, for which its token needs the role
`lookup`. Not timed.
