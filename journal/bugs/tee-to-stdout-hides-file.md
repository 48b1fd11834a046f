# A tee hides the file beneath a buffer

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
A buffer lay over a stream of the program's that wrote to standard output and to a file. Revoked data reached the file
after the receipt.

## Cause
The first fix of pass-through-stream-hides-buffer followed the tee's first branch, and so took the buffer for a log's.

## Why it is open
A tee is no longer followed, so a failure beneath it fails all who share the buffer, as before. But a unit of work's
bytes still enter that buffer unchecked. The guard keeps one descriptor for each buffer, and following several was not
tried. It is part of the known issue refused-bytes-leave-with-next-patient.

## Test
`SharedBuffersIT.applicationsStreamThatAlsoPrintsIsNotTakenForALog` checks the part that is fixed.
