# One revoke garbled a shared cipher or object stream

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
Ann was revoked while her job computed, and her write was refused. Bob's next 100 jobs and the `close` succeeded, and
none of his records could be read.

## Cause
The refusal came from beneath the stream, after its keystream or its table of handles had moved on. Only buffers and
compressors were refused at the top, and only compressors were marked as damaged.

## Fix
An effect that ignores its abort is refused above these streams, and never beneath them, also by a
`GuardedSocketStream`. If bytes are lost beneath one all the same, as on a full disk, `ChainedStreams` lets no later job
write to it. Gaps are counted by their height in the stack, so that a failure above a stream does not condemn it.

## Test
`ChainedStreamsIT.effectThatWritesAfterItsAbortDamagesNothing`, `effectThatIgnoresItsAbortIsRefusedAboveTheStream` and
`streamWithAGapTakesNoMoreJobs`. The tester's script showed the bug, and exited with 0 after the fix. These tests were
not seen to fail without it, since that run hung in the deadlock of gzip-flush-deadlocks.

## Cost
An aborted effect can write to such a stream for half the abort lead, where a file channel stopped it after 20 ms. Its
receipt waits meanwhile.
