# An asynchronous method had no tickets on an executor that is no bean

## Who found it

An independent tester, a model.

## How it showed

An `AsyncConfigurer` made its own pool. The method stored a row's text 6 s after the receipt, and the text was served.

## Cause

The starter decorated only beans of three classes. The deeper fault was that a thread with no work counted as having no
tickets, although they were unknown.

## Fix

`AsyncMethods` puts advice on both sides of the change of threads, so the executor no longer matters. A thread with no
work now fills no cache, and its updates must state their tickets. The guard also looks into the wrappers of Spring
Security and of Spring's schedulers for the application's task.

A task that passes through the application's own queue and then calls `Work.begin` still starts with no tickets. Nothing
tells it from new work.

## Test

`WardIT` crosses each way to hand work on, and each way to reach an entity, with a row, a cache, a call and a response.
The rows and caches of `async` and `queue` failed with the starter of 0.5.0, under both versions of Boot. The tester's
script now holds. The ways `secured` and `own-scheduler` pass, but were not run against the old guard.

## Wrong guesses and failed fixes

Letting the guard follow every `@Async` task would have taken one line. It was not built, since each such method would
become an effect, which an outage interrupts.

## Cost

A thread of one's own needs `Work.begin` for a plain update or to fill a cache. Speed was not measured.
