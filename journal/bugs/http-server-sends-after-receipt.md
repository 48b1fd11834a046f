# The JDK's `HttpServer` sent a chunk after its receipt

## Who found it

A model tester, on the running programs of 0.5.0 (G1).

## How it showed

Ann's effect wrote to a chunked response. After her receipt, Bob's effect sent those bytes.

## Cause

The list of buffers had the client's `ChunkedOutputStream`, and not the server's.

## Fix

Both are in the list, so the gate admits their bytes and the guard flushes them. The single table of all the JDK's
outputs, with a test that enumerates them, is not built yet.

## Test

`DeferredOutputIT.chunkOfTheJdksServerLeavesBeforeItsEffectEnds`, which failed on 0.5.0's jars.

## Cost

Each effect that writes to such a response sends a chunk of its own.
