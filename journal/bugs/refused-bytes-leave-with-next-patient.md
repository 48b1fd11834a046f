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

Two more designs were rejected without being built. To refuse a library's write to an output that was opened outside the
effect would stop every pooled client that nobody has listed, and writers such as Gson's that keep nothing. To pass each
token on at once would cost a system call for each, and a revoke would leave half a record where a job that flushes
leaves none.

## What is fixed
`LibraryBuffers` notes which work last used one of Jackson's JSON generators or Okio's buffered sinks. The next user's
first call, which runs under the program's own lock, passes those bytes on under their own tickets. The array thus never
has two jobs' bytes, which answers both objections above. If that is refused, the generator fails from then on, since
its JSON would be broken. The job that meets this gets no `Refused`, and is repeated.

In `InterceptionBench`, a number took 22 to 40 ns to memory and 30 to 50 ns to a file, against 7 to 15 ns without the
hook, in three JVMs each. The design carries over to any library whose buffer and flush are known, one hook at a time.
The JDK's `XMLStreamWriter` has such a hook too, whose cost was not measured.

A JDK buffer above a stream that keeps its targets in an array, a collection or a map
[is now followed](tee-to-stdout-hides-file.md).

## Test
`OpenBugsIT.bytesThatALibraryKeptAfterARefusalDoNotLeaveWithTheNextPatients` is an expected failure, with a buffer of
Apache's. It used an XML writer until `GateIT.sharedXmlWriterSendsEachJobsTextOnlyUnderItsOwnTickets` took that case over.
`GateIT.sharedGeneratorSendsEachJobsBytesOnlyUnderItsOwnTickets` covers Jackson 2 and 3 and Okio, and failed without the
hook.

## The callback's half
A unit of work's bytes stayed in a JDK buffer above a stream that passes them to a callback, since the guard found no descriptor beneath it. So did an effect's
bytes in a compressor there. An audit proposed to treat every unknown stream as an output. That was cut down by reading: a servlet's response and Kafka's own
buffers are such streams too, and a flush after each write would send a response's head before its handler was done.

`SideWays.reachesCallback` takes a stream of the application's that holds no other stream, and a library's that holds one of the JDK's functions. A unit's write
above one is flushed at once, so the callback's own write meets the gate under the writer's tickets. It costs a flush for each such write, which was not timed.
A library's stream with a callback of its own type is still that library's buffer.

`SharedBuffersIT.bufferAboveACallbackKeepsNothingOfAUnits` and `compressorAboveACallbackKeepsNothingOfAnEffects` both failed without it.
