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

Two hooks on Jackson alone were considered, and neither was built. A flush at the end of the effect would run outside
the program's lock on a class that has none, which is how guards-flush-corrupts-shared-archive came about. Keeping the
writers' tickets, as for a cipher, would let one revoke lose every other patient's bytes in the buffer. Either would
leave all other libraries as they are.

## Test
`OpenBugsIT.bytesThatALibraryKeptAfterARefusalDoNotLeaveWithTheNextPatients` is an expected failure.
