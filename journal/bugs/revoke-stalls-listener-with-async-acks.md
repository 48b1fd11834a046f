# P7: one revoke stopped a listener with asynchronous acknowledgements

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A job was revoked while its task was queued, and the listener took no further job.

## Cause

The task is refused before its body, so nothing acknowledges, and Spring pauses until all is acknowledged.

## Fix

`async-acks` is refused at start-up on guarded topics.

## Test

`WiringIT`, in its case `async-acks`. The service started on 0.3.0, and is refused now under both versions of Boot. The
tester's script, rerun, exits with 0.

## Cost

A new refusal.
