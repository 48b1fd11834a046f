# A tee hides the file beneath a buffer

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
A buffer lay over a stream of the program's that wrote to standard output and to a file. Revoked data reached the file
after the receipt.

## Cause
The first fix of pass-through-stream-hides-buffer followed the tee's first branch, and so took the buffer for a log's.

## Fix
A tee is not followed as the way down, so a failure beneath it fails all who share the buffer. `SideWays` lists every
other descriptor that the fields of a stream lead to, whoever wrote its class. If one of those needs a permit, a unit of
work's write to the buffer is held and flushed, and an effect's bytes there stay under its tickets when another job
flushes them into a socket. A wrong guess only adds a check and a flush, and a write with no tickets is not refused on
one. Arrays, collections and maps that are declared to hold streams are followed too. Targets behind any other type are
not found: see refused-bytes-leave-with-next-patient.

## Test
`SharedBuffersIT.bufferAboveAnUnknownStreamKeepsNothingOfAUnits` and
`bytesThatAnotherJobFlushesThroughAnUnknownStreamStayHeld`, over a tee, a filter with a branch and a library's stream.
All six failed without the fix. `applicationsStreamThatAlsoPrintsIsNotTakenForALog` checks the failure beneath a tee.

## Cost
A unit of work flushes such a buffer at each write, as it does any other over a file or a socket.
