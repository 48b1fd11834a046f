# H8: a revoked job took another's line with it

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
Two jobs shared a writer over a `GuardedFile`. One was revoked, and the other returned without its line in the file.

## Cause
The failed effect's last flush moved everyone's bytes into its own piece, which was then dropped.

## Fix
The JDK's buffers over a guarded file pass each write on at once, so bytes reach the sink under their own effect. See
[shared buffers](../shared-buffers.md).

## Test
`GuardedFileIT.revokedJobTakesNoOtherJobsBytesOutOfASharedWriter` failed with the jar of 0.3.0. Its script then exited
with 0.

## Cost
Once a JVM has a guarded file, each buffered write looks down its stack of streams.
