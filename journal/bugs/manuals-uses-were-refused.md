# Two uses that the manual shows were refused

## Who found it
A model that had not written `ProgramsIT`, after it had [restored that test's rule against refusals](../every-task-is-a-work.md#the-check-of-the-test).

## How it showed
- A row or a record that was made in a `Work.begin` inside `guard.run` had to state its tickets, although it had only one source.
- An `@Async` method that was called inside `guard.run` gave a task to a plain executor. That task could not read.

## Cause
Under a part, the effect that was open around it counted as a second source. And an effect's own code is told by the first frame above the effect, which in an
`@Async` method is Spring's, so the task was not followed.

## Fix
An effect that is still open is no source of its own. A frame of one of Spring's wrappers counts as a framework's, under which the application's packages decide.

## Test
Two known programs of `ProgramsIT`.

## Cost
None.
