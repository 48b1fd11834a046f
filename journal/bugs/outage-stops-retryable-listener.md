# KA3: an outage stopped a listener with retry topics

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

The container stopped with an error, and ran no job again.

## Cause

Retry topics wrap the advised listener, and Spring advised the wrapper too. The inner advice paused inside the outer
one's effect, which was aborted.

## Fix

Only the innermost advice acts.

## Test

`DeadLettersIT.aListenerWithRetryTopicsOutlivesAnOutageAndTheRevokeOfAWaitingJob`. It failed on 0.3.0 under both
versions of Boot, and passes now. The tester's script was not rerun.
