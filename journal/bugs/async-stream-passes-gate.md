# H24: a buffer over an asynchronous channel passed the gate

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
Bytes with no permit arrived, and nothing was reported.

## Cause
The gate found no descriptor beneath the buffer, and let the flush pass as framing.

## Fix
It follows asynchronous channels too.

## Test
`SharedBuffersIT.bufferOverAnAsynchronousChannelTakesNothingWithoutAPermit` failed with the jar of 0.3.0. Its script
then exited with 0.
