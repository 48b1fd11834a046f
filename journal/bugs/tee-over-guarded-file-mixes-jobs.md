# A buffer over a tee mixed the jobs' pieces in a guarded file

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
Jobs shared a buffer or a gzip stream over a tee whose second branch was a `GuardedFile`. A confirmed record was lost
with another job's failure, one landed 6 s after its receipt, and the gzip stream was garbled with no fault at all.

## Cause
Only the first branch was searched for a guarded file. Whoever emptied the buffer got everyone's bytes into their piece.

## Fix
All [side ways](tee-to-stdout-hides-file.md) are searched. A buffer that is passed by now still takes its lock, since a
tee need not be safe for threads.

## Test
`GuardedFileIT.bufferOverATeeKeepsTheJobsPiecesApart`, `gzipOverATeeKeepsItsOrder` and
`bufferThatIsPassedByStillLetsOneWriterInAtATime` failed without the fix.

## Cost
Such a buffer gathers nothing for the tee's other branches, which get a write for each of the program's.
