# A failed node did not exit while nobody read its output

## Who found it

A tester, a model, with a full disk and a collector of output that had stopped reading.

## How it showed

The node stopped its log, and then neither exited nor failed `/healthz`, so nothing restarted it.

## Cause

Log lines go through a queue that never blocks, but two writes did not. The main thread printed the reason before it
exited. The shutdown hook stopped the logger, which waits for the lock that the blocked write holds. So an agent, a
feeder or a sidecar with blocked output would not have ended on SIGTERM either.

## Fix

A failed node exits after 2 s, whether or not the reason has been written. The hook waits 2 s at most for the logger.
The service is still stopped in order.

## Test

`ShutdownHookTest` blocks a process's output, and ends it in both ways.
