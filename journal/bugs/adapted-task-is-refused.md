# A task from `Executors.callable` had no permit

## Who found it
An independent tester, a model, who listed it as a lead.

## How it showed
An effect gave `Executors.callable(task)` to a pool, and the task ran with no permit, so its writes were refused.

## Cause
The guard asks whose class a task is, and this one is the JDK's. So are the results of `andThen` and `compose`.

## Fix
It looks inside those adapters, as it already did inside a tracing agent's.

## Test
`HandOffsIT.taskInOneOfTheJdksAdaptersIsStillTheEffects`, which failed without the fix.
