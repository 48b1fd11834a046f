# S4: a compressed send was stored ten times

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

With zstd, the job failed after its send had been stored, and was retried.

## Cause

The job's effect flushed a buffer that Kafka's own thread had closed.

## Fix

Kafka's producer is called outside the effect, for guarded and unguarded topics. A guarded send holds its own permit.

## Test

`JobsIT.aCompressedSendIsStoredOnce`. It failed on 0.3.0 under both versions of Boot, and passes now. The tester's
script, rerun, exits with 0.
