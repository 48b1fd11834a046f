# H2: a begun permit swallowed its only flush

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
On a full disk, 1,000 jobs between `begin` and `close` returned, and the file had 184 records.

## Cause
The last flush ignored failures because, under `run`, the effect had failed already. A begun permit had no other flush.

## Fix
A begun permit finishes as a `run` does, and `close` throws `UncheckedIOException` after releasing it.

## Test
`SharedBuffersIT.begunPermitWhoseFlushFailsThrowsWhenItIsClosed` failed with the jar of 0.3.0. Its script then exited
with 0.
