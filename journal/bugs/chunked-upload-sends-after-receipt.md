# H16: a chunked upload kept a record

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A record in an `HttpURLConnection` in chunked mode was sent by a later job, after its receipt.

## Cause
No hook knew the chunk buffer.

## Fix
It is flushed like the other buffers.

## Test
`SocketQueuesIT.chunkedUploadKeepsNothingOfAJobThatHasEnded` failed with the jar of 0.3.0. Its script then exited with
0.
