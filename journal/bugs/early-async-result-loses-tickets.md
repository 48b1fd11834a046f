# A result that came before its handler returned had no tickets

## Who found it

An independent tester, a model.

## How it showed

A thread filled a `DeferredResult` or an `SseEmitter` before the handler had returned. A request with no reader got the
row, and a slow reader got all 300,000 bytes 6 s after the receipt.

## Cause

Spring keeps an early result, and hands it on from the request's thread. The starter took that thread's work for the
giver.

## Fix

Spring has no interceptor for that moment, so the guard hooks the methods that fill those objects and a
`CompletableFuture`. `EarlyResults` keeps who gave what, and tells the response that takes the object. A stage made from
one future shares its record.

A value that the handler takes out with `join()` or `get()` is still not followed, and by the code nor is the second
input of a combined stage. The first is the known bug `joined-future-loses-tickets`. No fix for it has been tried.

## Test

`WardIT.anEarlyResultNeedsAReaderAndStopsWithItsTickets` failed with the starter of 0.5.0, under both versions of Boot.
The tester's script now holds.

## Wrong guesses and failed fixes

Having a part report to its request needs no hook. It was not built, since a listener that answers early is no part of
the request, and the guard does not follow the tasks of a request that has no tickets.

## Cost

Under Spring MVC, completing a future or making a stage under a permit adds an entry to a weak map. That was not
measured. The guard now depends on the names of three of Spring's classes.
