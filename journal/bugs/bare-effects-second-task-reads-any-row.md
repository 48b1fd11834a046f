# A bare effect's late task could leave a read to a second task

## Who found it
A tester, a model, who tried [the fix for the first task](bare-effects-delayed-task-reads-any-row.md).

## How it showed
A timer gave a bare effect's task to Spring's executor. That task started a second one and ended. The second read another
grant's row, which the effect wrote to a file 5.5 s after that grant's receipt.

## Cause
The limit on reads held only while the first task's permit was open.

## Fix
A task on Spring's executor now keeps the limit that held when it was handed off. Looking the limit up when the task starts
was tried first, and changed nothing.

A task on a JDK pool enters its work through `TaskOwner.enterTask`, which had no record of the hand-off. The guard now asks
for the task's own owner as it is handed off, with `atHandOff`, and that keeps the limit. Keeping the limit on the giving
work was not built, since that work may be an unrelated request's, whose valid reads would then be refused.

## Test
`JobsIT.andSoDoesATaskThatOutlivesThatOne` failed without the first fix, and `evenOnAPoolOfTheJdk` without the second.
