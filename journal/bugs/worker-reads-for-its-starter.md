# Open in part: a worker reads for the request that started it

## Who found it
Its author, a model, and a reviewer, also a model. Both found it by reading.

## Cause
Since [every task is a work](../every-task-is-a-work.md), a plain thread may read protected rows, which 0.6.0 refused. Only its starter hears of them.
If the thread serves other requests through a queue, with no `Work.begin`, their responses lack those tickets.

## Fix
The read is refused once the starter has ended, unless an effect names its tickets. While the starter lasts, the bug is open.

## Test
`WardIT.aThreadThatOutlivesItsRequestMayNotReadForIt`, which was not run without the fix.

## Cost
A plain task that nobody waits for may read or be refused, depending on when its request ends. It was always refused before.
