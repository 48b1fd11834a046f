# P17: a record with no ticket discarded the rest of a retried batch

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A batch failed once for a passing reason. Each retry stopped at the record, and the 7 valid jobs behind it were
discarded.

## Cause

Inside Spring's retry of a whole batch, an exception that names one record counts as the whole batch's.

## Fix

The wrapper around the error handler ends those retries when the starter names a record, and has that failure handled
afresh. A container with no handler is given Spring's default, so that it has the wrapper.

## Test

`JobsIT.aRecordWithNoTicketCostsARetriedBatchNoOtherJob`. It failed on 0.3.0 under both versions of Boot, and passes
now. The tester's script, rerun, exits with 0.
