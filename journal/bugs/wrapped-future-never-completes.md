# A refused task's future never completed behind a wrapping executor

## Who found it

An independent tester, a model, left it as a lead. A fixer, a model too, reproduced it.

## How it showed

A listener called `CompletableFuture.runAsync` with Spring Security's executor around one of Spring's. The job was revoked
while the task was queued, and `whenComplete` never ran, so whatever waited for it waited for good.

## Cause

The starter lets a future's task run, and the guard refuses the code inside it. It did not know a future inside a wrapper,
and refused the wrapper.

## Fix

A task counts as a future's if it is given to the executor from inside one of the JDK's methods that submit a future,
however it is wrapped. So it does if it holds a future in a field of the type `Runnable`, through any number of wrappers.

A future that the application makes itself, or that is passed on later, shows neither sign if a wrapper keeps it in a
collection. Searching all that a task refers to was not built: it would find unrelated futures, and start the code of
revoked jobs. Letting every task run until its first write would do that too. So the guard tells a job of
each `FutureTask` that it makes. Once a task's refusal has spoiled the job, those are run, which refuses their code.

The guard tells it in the same way of the task of `runAsync`, `supplyAsync` or `completeAsync`.

A later stage's task, as of `thenRunAsync`, does not mark itself as started, and a second run could fail its future
while its code was still running. So `StageExecutor` puts it into a `FutureTask` as it is submitted, and tells the job
of that. It costs two objects for each such stage of a listener's, which was not timed.

## Why a handler was left open at first

The code of a handler, as of `whenCompleteAsync`, is called even if it is refused. To run its task for it would call that
code on a thread that its executor did not choose, which could race with state that is confined there. That was not built.
To fail its future without the handler was not built either. Nothing says that this task is the refused one, and the JDK
skips a handler whose future is done, so one that was still queued would never release what it holds.

## Test

`OffsetsIT.aRefusedTasksFutureCompletesBehindAWrappingExecutor` and `andBehindOneThatKeepsItInAList` each failed without
its fix. `evenIfTheApplicationMadeTheFutureItself` was an expected failure until then, and so was
`orAnExecutorPassesAFuturesTaskOnLater`.
So was `orAnExecutorPassesAStagesTaskOnLater`. So was `orAHandlersTask`.

## Two more designs, on paper
Giving the handler's task to its executor again does not help, since the executor is the very one that shelves it. Failing the future and
calling the handler later would run the next stages before a handler that is only queued, and drop what `handle` returns. Neither was built at first.

## The handler's fix
The second of those was built in the end, as `HandlerExecutor`. Once a task's refusal has spoiled the job, the future of each handler that has not started fails.
If its task runs after all, it calls the handler with that failure, on the executor's own thread, where the JDK would have skipped it.
`andAHandlerThatWasOnlyQueuedIsStillCalledOnce` shows that.

The price is the one named above, and only a job that is spoiled pays it: later handlers can run before one that is queued, and what `handle` returns is dropped.
A handler whose task the application's executor has dropped is never called, as without the starter. Nor is a minimal stage's future failed, since the JDK allows that to nobody.
