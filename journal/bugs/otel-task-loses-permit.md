# S9: tasks lost their permit

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A valid write was refused beside OpenTelemetry's agent, and through `invokeAny` and `delayedExecutor`.

## Cause
The agent had wrapped the task in a class on the boot class path, which passed for the JDK's. The JDK's own ways wrapped
it before any hook.

## Fix
A wrapper from the boot class path is judged by the task inside it. `invokeAny`, `invokeAll`, `delayedExecutor`,
`submitWithTimeout` and `ExecutorCompletionService` have hooks. A named task that a pool rejects also gives its tickets
back, which had gone to its next run.

## Test
`OpeningIT.taskThatAnotherAgentHasWrappedIsFollowed`, `HandOffsIT.tasksThatTheJdkWrapsItselfAreFollowed` and
`taskThatAPoolRejectedDoesNotKeepThoseTickets`. Without the fix, that failed. Its script, which uses the real agent,
then exited with 0.
