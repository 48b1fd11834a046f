# RA3: a fast clock hides a pause

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A host whose clock ran 8% fast was idle for 90 s and then paused unseen. Its commit landed over 5 s after the revoke.

## Cause
`ReceiverClock` carried an old reading forward with a drift of 1 in 1,000, where the assumptions allow 10% each way.

## Fix
It allows for the full rates, for Kafka too.

## Test
`ReceiverClockTest`. It failed on 0.3.0, and passes now. The finder's script was not run again.

## Cost
By arithmetic, the first write after about 10 s with none waits for a newer lease.
