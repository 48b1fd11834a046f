# A mapped file takes writes at any time

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
A file was mapped in an effect, and written through the mapping after the receipt.

## Cause
Such a write is a store to memory, and native code does not call the JDK at all.

## What failed
The kernel can only take the mapping away for everyone, and cannot know whose bytes a later store carries. `mprotect`
would crash the JVM at the next store, and a private mapping in its place would lose other patients' writes in silence.

A prototype left the mapping with no file behind it, so that a store would throw `InternalError`. On Java 21 and 25, all
100 compiled stores threw. On Java 17, all 100 returned normally and stored nothing, as the error comes later. So a
valid job could count as done with its bytes lost, and reads of the mapping would fail too.

Hooks on `ByteBuffer.put` would miss views, `VarHandle`s, memory segments and `Unsafe`.

## Fix
`Mappings` refuses a writable shared mapping unless the file is declared. That holds in an exempt scope too, since the
mapping outlives the scope. It stops the programs that finish their writes inside the effect, which was safe, but the
guard cannot tell them from the others, and they can use a `FileChannel`.

`Guard.open` reads `/proc/self/maps` for earlier mappings. The kernel does not say who made one, and a profiler's or a
native library's must not stop a service. So it looks only if the JDK counts a mapping of its own, and passes over
deleted files and the JVM's counters. Native writes stay a stated limit, outside the assumptions of the safety argument.

The refusal met two programs of this repository, the drill's clock and the agent's stress worker. Each needed one
declaration.

## Test
`WaysOutIT.onlyADeclaredFileIsMappedForWriting` and `OpeningIT.fileThatIsMappedAlreadyMustBeDeclared` failed without
the fix.
