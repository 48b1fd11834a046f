# A bare effect got any row from a task that another thread gave to Spring's executor

## Who found it

An independent tester, a model, on a real service.

## How it showed

A `guard.run` with no work around it got a row of another grant through `delayedExecutor` over Spring's executor, or from
a stage that a timer started. It wrote the row to a file 5.5 s after that grant's receipt.

## Cause

Such an effect's tasks may read only what it names, which the starter noted when the task was given to the executor. Here a
timer's thread gave it, so the task got a work of its own, which could read anything and reported to nobody.

## Fix

The guard now says when a thread runs the task of an effect that has no owner. While such a task is open inside a work
that began before it, that work and its tasks may read only what the effect names. A `Work.begin` inside the task is free.

## Test

`JobsIT.andSoDoesItsTaskThatATimerGivesToSpring` failed without the fix, under both versions of Boot.
