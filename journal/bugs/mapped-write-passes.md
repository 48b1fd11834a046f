# A mapped file takes writes at any time

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
A file was mapped in an effect, and written through the mapping after the receipt.

## Cause
Such a write is a store to memory, and native code does not call the JDK at all.

## Why it is open
The kernel can only take the mapping away for everyone. `mprotect` would crash the JVM at the next store, a private
mapping in its place would lose other patients' writes in silence, and a mapping of an empty file would fail their reads
too. It also cannot know whose bytes a later store carries. Hooks on `ByteBuffer.put` would slow every direct buffer,
and miss views, `VarHandle`s, memory segments and `Unsafe`. None was built.

## Test
`OpenBugsIT.mappingTakesNothingAfterTheReceipt` is an expected failure.
