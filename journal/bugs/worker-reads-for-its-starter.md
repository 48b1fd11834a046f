# A worker read for the request that started it

## Who found it
Its author, a model, and a reviewer, also a model. Both found it by reading. No release had it.

## How it showed
A request about Bob started a thread and went on waiting. A request about Ann gave that thread a job through a queue, and got her row
back the same way. Its response and its rows lacked that row's ticket.

## Cause
Since [every task is a work](../every-task-is-a-work.md), a plain thread could read protected rows, which 0.6.0 refused. Only its starter heard of them.
The first fix refused the read once the starter had ended, which left every long request.

## Fix
A task on a thread that is not Spring's may not read, as in 0.6.0, unless it is inside `Work.begin` or an effect names the row's tickets.
A parallel stream's part may read if its caller may, since that caller waits for it.

A task that another framework's thread passes to one of Spring's executors, as `delayedExecutor` does, had counted as plain. It would now have been refused
where 0.6.0 allowed it, so the executor marks its thread.

These would have kept `supplyAsync(() -> notes.find(id))` on a plain pool working, and were not built.

| Idea | Why not |
| --- | --- |
| Allow a task that has a result | `submit(() -> { while (true) ... })` is a `Callable`, and is the usual way to write a worker. A supplier can be one too. |
| Allow it while its giver is in `join` | A giver that starts two tasks and joins them later would be refused now and then. |
| Stop a task's reads once it has taken from a queue | It needs hooks in every queue of the JDK's, and misses monitors and polling. |

Any thread that has a work can still serve others through a queue, be it a request's own, one of Spring's, or one inside `Work.begin`. What it passes back
is then data in the application's own fields, which the manual lists as a limit, as it did in 0.6.0.

## Test
`ProgramsIT` has the step `worker`, whose host starts a thread, a callable or a supplier and stays alive. `DataIT.aReadWhoseTicketsWouldBeLostIsAnError` has the message.

## Cost
None against 0.6.0. The testers' scripts that read on a plain executor are now refused there, and need one of Spring's.
