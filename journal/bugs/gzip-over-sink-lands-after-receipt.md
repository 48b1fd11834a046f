# H14: gzip over a sink kept a record

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A record stayed in the deflater over a `GuardedFile` or a `GuardedSocketStream`, and later jobs wrote it after its
receipt.

## Cause
Only the JDK's own streams counted as leading out of the process.

## Fix
The hooks see through both sinks. A compressor that several effects share writes to a guarded file in order, as
per-effect pieces would scramble it.

## Test
`GuardedFileIT.sharedGzipStreamKeepsNothingOfAJobThatHasEnded` failed with the jar of 0.3.0. Its script then exited with
0.
