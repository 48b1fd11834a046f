# A job that ran again got the headers that its refused attempt had changed

## Who found it

An independent tester, a model, gave it as a lead. A fixer, also a model, reproduced it.

## How it showed

A handler removed one header and added another, and was refused. Its next attempt got the changed record.

## Cause

A record whose key and value cannot change [is not fetched again](rerun-gets-used-objects.md), but its headers can
change.

## Fix

`GuardedConsumer` and Spring's listeners put the headers back before the next attempt.

## Test

`GuardedQueueIT.anAttemptThatFollowsARefusedOneGetsUnchangedHeaders`. Both of its cases failed before the fix.
