# A request did not hear of its task's task

## Who found it
A model tester.

## How it showed
A request's task on an executor of the JDK's, or its parallel stream, called an `@Async` method or one of Spring's
executors, which read Ann's row or fetched her data inside `guard.call`. After her receipt, a cached entry, a slow
response and a saved row still gave that data. So they did if a stream's part gave a task to the JDK, and with
`Gatherers.mapConcurrent`.

## Cause
The task between is no work, so the starter took the next for a job that nobody had given. A stream's part has no permit,
so the guard did not follow its tasks.

## Fix
A thread that has no work gives its tasks to the work whose task or stream it runs (`Submitter.ofThisThread`). The task
between gains the tickets of the rows that those read. The guard links a stream's tasks, and the calls of `mapConcurrent`,
to the same work.

## What is still open
A request hears nothing of a task that the guard does not follow: one on Tomcat's `ThreadPoolExecutor`, on a
`SimpleAsyncTaskExecutor` that is no bean and has a concurrency limit, one that is both `Runnable` and `Callable`, and the
bulk methods of `ConcurrentHashMap`. Each needs a hook of its own, and there was no time to try them.

Two cases are from reading. A transaction that the task between has begun still takes the request's place. Of two plain
tasks between, only the inner gains a row's tickets for its own writes.

## Test
`WardIT.soDoesWhatWasFetchedOnAnyOtherThread` has five new ways, and
`aTaskThatWaitsForARowFromOneOfSpringsComesUnderItsTickets` is new. All six failed without the fix. The tester's script
passes, and it alone covers `mapConcurrent`.
`orOnAnExecutorThatTheGuardDoesNotFollow` is an expected failure.

## Cost
It was not timed. Such a task now needs its request's reader, as it does if the request gives it directly. A thread that
a request starts to serve other patients must give each job a `Work.begin`, as the manual has said.

## Since the rule of one work
An effect on a thread that nobody follows is refused, and a transaction between no longer hides a task's effect. See
[one-work](../one-work.md). The case of two plain tasks stays open, with `aPlainTaskThatWaitsForAnotherComesUnderTheRowsThatItHadRead`
as its expected failure. Making every followed task a work of its giver should end it, and has not been tried.

## Two plain tasks
A plain task's unit now knows the units of the tasks that gave it, as long as those run, and a row that Spring reads for it is shown to all of them.
That test now passes. Making every task a work was not needed.

## What is left
A task that nobody follows can still take the result of one of Spring's. That hand-off looks just like one from a thread of the application's own or
of another framework, from which `@Async` must go on working. So no refusal can tell them apart, and only a hook for each further executor would help.

## Closed
A task that Spring is given by a thread with no work and no permit now gets no work either, unless that is the starting thread. Its
first effect or guarded read is refused, and names `Work.begin`. The argument above was wrong: `@Async` need only go on working for
tasks that touch no patient's data. The expected failure, which demanded success, became the way `spring` of
`WardIT.anEffectOnAnExecutorThatTheGuardDoesNotFollowIsRefused`, which failed on 0.6.0. Other frameworks' threads, such as Quartz's, now need a `Work.begin`.
