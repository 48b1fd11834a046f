# An interrupted run with `--again` was not resumed

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
`revoke --file F --again` was killed after its first batch, and a patient consented anew. The same command, run again as the manual says, revoked
that batch a second time, and so ended the new consent.

## Cause
`--again` threw away whatever the progress file held, even an unfinished run of the very same command.

## Fix
It resumes a run of the same rows, case and cluster that was itself revoking anew. If the progress file is lost, `--again` means what it says, and
the command without it finishes only the batches that no run has sent.

## Test
`ProgressFileTest.anUnfinishedRunThatRevokesAnewIsResumedByTheSameCommand`, which was seen to fail without the fix. The tester's script now exits with 0.

## Cost
None.
