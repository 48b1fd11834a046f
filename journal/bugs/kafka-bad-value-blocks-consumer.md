# S13: a value that could not be deserialized blocked a plain consumer

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

The consumer never got past such a job, even if it was revoked.

## Cause

Kafka throws from `poll`, before the consumer sees the record.

## Fix

The exception has the record's headers. A revoked job is skipped, and any other goes to `Skipped.unreadable`.

## Test

`GuardedQueueIT.aValueThatCannotBeDeserializedIsSkippedIfRevokedAndOtherwiseNamed`. It failed without the fix, and
passes now. The tester's script, rerun, exits with 0.
