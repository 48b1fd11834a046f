# Exiting dropped the bytes of the last jobs

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
A shutdown hook let queued jobs finish. Of 1,000 that returned, about 400 records arrived, and nothing was printed.

## Cause
The guard's wait was a shutdown hook too. It ran beside the program's, and waited only for what was queued as it began.

## Fix
It runs after the program's hooks. A write that ends later still, or during any hook if there is no interception, waits
for its own bytes.

## Test
`SocketQueuesIT.exitingWaitsForTheJobsThatAShutdownHookLetsFinish`. Without the fix, that failed. The tester's script
then exited with 0.
