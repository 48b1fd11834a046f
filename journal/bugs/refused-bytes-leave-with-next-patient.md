# A library's buffer sends one patient's bytes with the next's

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
Ann's job wrote to a shared Jackson generator and returned. After her receipt, Bob's job closed it, and her text reached
the file.

## Cause
The bytes wait in an array of the library's, and no call of the JDK's is made while they enter it.

## Why it is open
No general fix is possible without tracking every byte in memory. A run in which Ann's job wrote to the generator and
one in which it did nothing make the same calls of the JDK, apart from the contents of Bob's write.

A hook on Jackson alone could flush the generator at the end of each effect, but would run outside the program's lock on
a class that has none. A prototype made that flush after each of 20,000 locked writes from four threads. The output was
damaged in 15 runs of 20, and in none without the flush. Keeping the writers' tickets, as for a cipher, would let one
revoke lose every other patient's bytes in the buffer. Either would leave all other libraries as they are.

A JDK buffer above a stream that keeps its targets in an array, a collection or a map
[is now followed](tee-to-stdout-hides-file.md).

## Test
`OpenBugsIT.bytesThatALibraryKeptAfterARefusalDoNotLeaveWithTheNextPatients` is an expected failure.
