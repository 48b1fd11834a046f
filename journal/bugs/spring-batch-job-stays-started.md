# S10: a Spring Batch job could not record its failure

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

After a revoke the job died, and stayed `STARTED`.

## Cause

Its repository's writes were checked under the revoked ticket.

## Fix

The repository runs outside the work.

## Test

`WiringIT`, in its case `batch`, with a stand-in for Spring Batch's interface. That case was not run on 0.3.0. It passes
now under both versions of Boot. The tester's script stopped early, since Spring Batch's tables must now be declared.
Its job was then recorded as FAILED. It was not run again with the declarations. A copy that declares them exits with 0.

## The finder's script
It stopped running because its set-up lacks two upgrade steps. Spring Batch's own tables must be declared to hold no
patient data, and a marker that revoked work prints needs `Gate.exempt()`. With both added and its check unchanged, the
job ended after 14 of 30 rows and was recorded as failed.
