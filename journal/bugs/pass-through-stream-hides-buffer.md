# An application's own stream hid the buffer above it

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
A `BufferedWriter` lay over a stream of the program's that only passed bytes on. A revoked unit wrote into it unchecked,
and an effect's bytes stayed in a socket after their receipt.

## Cause
The guard followed only the JDK's and its own streams down to their descriptor.

## Fix
It follows a stream of the application's too, if that extends only `OutputStream` or `Writer` and refers to exactly one
other. A second tester, a model, read that a first version took a tee for its first branch, and a stream that gathers in
memory for its target. A library's are still not followed unless they extend `FilterOutputStream`, since they may keep
bytes or have threads of their own. They are [side ways](tee-to-stdout-hides-file.md).

## Test
`SharedBuffersIT.bufferAboveTheApplicationsOwnStreamTakesNothingFromARevokedUnit` and
`bytesThatAnotherJobFlushesThroughTheApplicationsOwnStreamStayHeld`. Without the fix, that failed.
