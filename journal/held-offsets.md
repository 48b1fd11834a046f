# Holding an offset for a listener's tasks

## The problem
A listener may leave its job to a task and return. Spring then commits the offset. If the guard refuses that task later,
the job must run again, but the partition may have moved or the process may have gone.

## The options

| option | what is wrong with it |
| --- | --- |
| Take the offset back after the refusal | It was built first. Only the partition's owner can do it, so a stop lost the job in 2 of 2 runs. |
| Make the listener wait for its tasks | A listener that feeds a pool would run one job at a time, and one whose task waits for a later job would hang. |
| Switch the container to manual acknowledgement | Error handlers, filters and retry topics commit by ways of their own, and behave differently in that mode. |
| Hold the offset at the consumer | A rebalance repeats the jobs whose tasks were open. |

## The choice
The last. The starter puts a proxy around the container's consumer, through which every commit passes. It lowers each
offset to the first job that has an open or a refused task, and commits the rest before a later poll. It seeks there
too, so it knows exactly which poll starts a new pass.

A task counts from its hand-off, since one that is still queued can be refused as well. Nothing reports a task that will
never run, such as a future's stage behind one that failed. A time limit would lose the job of a task that is only slow
to start. So tasks are held weakly, and one that has been collected no longer counts. The action of a parallel stream
and the function of `exceptionally` often never run, so they count only while they do.

## What failed
The first version followed tasks only if the listener returned normally. A batch that names a failed job has the jobs
before it committed by the error handler, so their tasks are followed too.
