# S3: a record with copied headers lacked the tickets of what was read

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A listener added a stored row to its job and sent it on with the job's headers. The next listener got the row after its
revoke.

## Cause

Any header counted as the application's word.

## Fix

A header that names just the running job's tickets counts as copied, and the record is treated as if it had none.
`GuardedProducer` does the same inside `GuardedConsumer.poll`.

## Test

`JobsIT.aRecordWithCopiedHeadersGainsWhatWasRead` and
`GuardedQueueIT.aRecordWithItsJobsHeadersGainsTheTicketsOfTheEffectThatSendsIt`. Both failed without the fix, and pass
now. The tester's script, rerun under Boot 4, exits with 0.

## Cost

Such a send fails if the job has read data of several grants.
