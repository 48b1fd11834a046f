# A Go worker kept a session that the sidecar had taken away

## Who found it

A model tester, on 5f0d401b.

## How it showed

With all 1,024 sessions in use, about 1,400 of 100,000 writes failed with `the session has ended`. One or two workers
had every write refused 30 s after the load.

## Cause

A regression from [the fix that takes idle sessions](client-locks-others-out-of-sidecar.md). Such a session went on
answering with a refusal, so the worker kept it. [An earlier
mend](evicted-go-worker-gets-lease-expired.md) had only made that rarer.

## Fix

The session closes its pipes at the next line, as the manual says. The Go module then opens another, in every release. A
stopping sidecar still answers with the refusal, since it has no other session to give.

## Test

`SessionsIT.aClientThatHasTakenEverySessionLocksNoOtherOut`, whose new assertion failed without the fix.

## Cost

One uncontended lock for each line, which was not timed.
