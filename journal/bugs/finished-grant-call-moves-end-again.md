# Q1: a late copy of a grant call undoes a later call

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

The client moved a call from a stalled link to another node. Its first copy arrived after the next call, and moved the
end back, so that the grant was revoked a year early.

## Cause

Grants had no key, and moving an end is not idempotent once another call has come between. Declarations, the archive and
changes of members had the same fault.

## Fix

They take an `Idempotency-Key`, which the Java client sends. The ledger remembers a hash of the caller, the key and the
request, so one key with two requests is two calls, and no program that sent keys before is refused. A revision on each
end would have needed callers to read it first. These keys are counted apart, so they do not age those of revokes. A
change of members is no request in the ledger, so it claims a turn there, which the leader checks at the last moment.

## Test

Four tests in `RepeatedCallsTest`. All fail on the jars of 0.3.0. The tester's script now exits with 0.

## Cost

Version 4 of the entries. A single grant with an end goes as a request of its own, and not on the call stream. A change
of members takes one more commit. A caller that sends no key, such as the client of 0.3.0, still has the fault.
