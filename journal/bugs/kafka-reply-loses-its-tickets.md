# P27: a Kafka reply lost its tickets

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

An answer from `ReplyingKafkaTemplate` was cached, and served after its revoke.

## Cause

The reply is checked on another thread, and the work that asked never learns its tickets.

## Fix

The template is refused unless its replies' topic is unguarded.

## Test

`WiringIT`, in its case `replies`. The service started on 0.3.0, and is refused now under both versions of Boot. The
tester's script, rerun, exits with 0.

## Cost

A new refusal.
