# A plain consumer's job was done although its send was refused

## Who found it

An independent tester, a model, gave it as a lead. A fixer, also a model, reproduced it.

## How it showed

A handler sent through `asProducer()` and did not look at the future. The send lacked a lease, and the job was
committed.

## Cause

A send needs more of the lease than its job, so the job's own effect was not aborted.

## Fix

The producer tells the consumer on its thread, which rewinds and pauses.

## Test

`GuardedQueueIT.aJobThatIgnoresARefusedSendRunsAgain`, which forces the refusal. It failed before the fix, and passes
now.
