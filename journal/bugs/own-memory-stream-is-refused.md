# Two fixes refused valid work

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
A write through a `Writer` into the program's own subclass of `ByteArrayOutputStream` was refused. A pool that cast a
submitted task to the program's interface threw `ClassCastException`.

## Cause
The fix of pass-through-stream-hides-buffer followed any field of such a stream, and that of wrapped-task-is-refused
wrapped any nameless task.

## Fix
A stream that has a destination of its own is not followed, and `submit` leaves a task with an interface of the
program's as it is.

## Test
`SharedBuffersIT.applicationsStreamThatFillsMemoryNeedsNoPermit` and
`HandOffsIT.poolMayCastASubmittedTaskToTheApplicationsOwnInterface`.
