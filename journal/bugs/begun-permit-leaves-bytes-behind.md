# H21: a begun permit closed without a flush

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A row was written under a permit that was begun inside a `run`, or closed by another thread. It reached the file after
its receipt.

## Cause
A begun permit counted only while nothing else was current, and only its own thread flushed for it.

## Fix
One that is begun inside an effect is current, and nested in that effect for as long as both last. Whoever closes a
permit flushes for it, even an effect that closes its own.

## Test
`SharedBuffersIT.permitBegunInsideAnEffectFlushesItsOwnBytes` and `permitThatIsClosedEarlyOrByAnotherThreadFlushesFirst`
failed with the jar of 0.3.0. Its script then exited with 0.
