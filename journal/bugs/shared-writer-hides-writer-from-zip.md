# A shared writer hid a patient from an output that sends later

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
Two jobs overlapped on a `BufferedWriter` over a zip entry or an `HttpURLConnection`. Ann's record left 5 s after her
receipt.

## Cause
The output noted only the tickets of the job that flushed.

## Fix
A request's body and a cipher note the tickets of all who have bytes in the buffers above them. A zip entry is marked as
the bytes enter the buffer, since the streams beneath it change when it grows. A unit of work's bytes, and those with no
permit, entered such a buffer unchecked, and now meet the gate.

## Test
`DeferredOutputIT.bytesThatAnotherJobFlushesStayUnderTheirOwnTicket` and
`bufferOverAZipEntryTakesAUnitsBytesUnderItsTickets`. Without the fix, that failed. The tester's script then exited with
0.
