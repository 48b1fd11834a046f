# A plain task's row lacked the ticket of an earlier effect

## Who found it
A model tester, on real processes.

## How it showed
A request fetched data inside `guard.call`, and a task on a plain executor saved and sent it. The row and the record had only
the reader's ticket.

## Cause
Such a task was no work. It had a copy of its giver's unit, which lacked the effect's tickets.

## Fix
The task is a work, and sees its giver's sources. See [every task is a work](../every-task-is-a-work.md).

## Test
`ProgramsIT` has the known program `effect partner [ ] plain - [ send OUT [ ] ]`, which failed on 0.6.0. The tester's script holds.

## Cost
See that page. It was not timed.
