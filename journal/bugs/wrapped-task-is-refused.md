# A task that a library wraps had no permit

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
A valid write was refused in a task that an effect gave to one of Guava's listening executors.

## Cause
The pool gets the library's future, which the guard cannot tell from a worker that serves every patient.

## Fix
The task is now carried before it is wrapped: in Guava's future, and in `AbstractExecutorService.submit`, which most
libraries' executors extend. A refusal then fails the future. `submit` leaves a task with an interface of the
application's as it is, since the pool may cast it.

Guava's sequential executor is hooked too, where a task enters its queue. An event loop is not: a carried task waits for
a lease before it starts, which would stop every connection of that loop.

A task in another library's queue, and an asynchronous client, stay refused, and that is still a known issue. The only
object that reaches the JDK there is a worker that drains everyone's work, and to follow it would put one patient's
bytes under another's permit.

## Test
`HandOffsIT.taskThatALibraryWrapsWritesUnderItsEffectsTickets` was an expected failure.
`OpenBugsIT.taskInALibrarysOwnQueueWritesUnderItsEffectsTickets` shows what is left, with Netty's executor. It
used Guava's until `HandOffsIT.taskInGuavasQueueWritesUnderItsOwnEffectsTickets`, which failed without the hook, took that
case over. `GateIT`'s test of the refusal's remedy uses a future that was made before its effect.

## Cost
A task of Guava's sequential executor is now an effect, and does not run once its ticket is revoked. That was not timed.
