# A revoked job that the broker removes is not reported

## Who found it

A model tester, whose record of three runs had 32 such jobs. It is open.

## How it shows

Retention or compaction removes a revoked job, and `Skipped.revoked` never hears of it. The job does not run, and nothing valid
is lost. If it had been kept, the consumer's log names its offset among those that may be lost.

## Cause

A report needs the job's tickets, which the consumer takes from the record. A job that is revoked before it has a spare copy
rightly gets none, so no record is left.

## Why it is open

No fix is possible for a job that no consumer has read. For a kept one, the copier could store the tickets alone. But a replay
picks its jobs by their keys, and a key may be a patient's data, so it must not be copied after the receipt. Keeping each job's
tickets in memory would serve only the present owner, and memory is now spent for each key and not for each job. Both were
weighed on paper, and neither was built.

## Test

`SpareCopiesIT.aKeptJobThatIsRevokedAndRemovedIsReported` is the expected failure.
