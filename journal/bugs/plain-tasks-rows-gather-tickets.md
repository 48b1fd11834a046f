# Fixed: the rows of a task on a plain executor gathered other patients' tickets

## Who found it
A model tester, by reading the fix of `nested-task-is-lost-to-its-request`.

## How it showed
A request gave an executor of the JDK's a task. For Ann and then Bob, it had an `@Async` method read the patient's row, and
saved a summary inside `guard.run`. Bob's summary got Ann's ticket too, with no error, and her revoke purged it. On the
request's own thread the second save fails aloud.

## Cause
Such a task is no work. It has a unit with tickets, but no sources, and a row takes all tickets of its thread's permit
that no source explains. The earlier fix gave that unit the tickets of all that Spring read for it.

The mistake was older than that fix, since a task starts with its request's tickets. If the request had read both rows
itself, the task's row took both tickets too.

## Fix
`Inheritance` also asks the work that gave the task for its sources and guesses, and counts those whose tickets the thread
has. So an entity, a record or an `UPDATE` fails there if its tickets would be a guess.

A task that is given to Spring inside a transaction of the plain task reports only to that transaction. The tickets that
it adds to the unit are now a guess of the request's. A reader that a task of Spring's names is a reader in the unit too,
so no row takes that ticket for its data's.

To mark only what the unit had gained was not enough, and was not built. The next task of the same request starts with
those tickets.

A second model tester tried 34 shapes, and found one difference left, which the fix did not change. If a request with a
reader has read just Ann's row, and its plain task saves a new row inside Bob's `guard.run`, the row gets both tickets, as a
job's would. The request's own thread refuses that save. `ofNewRow` asks only the thread's own work whether it has read,
so that a task which saves under the very ticket that was read keeps working. There was no time to tell the two apart.
`norDoesANewRowIfItsRequestHasReadJustOneOtherPatient` is the expected failure.

## Test
In `WardIT`: `aPlainTasksRowDoesNotGainTheTicketOfAnEarlierPatient`, `aRowThatAPlainTaskChangesDoesNotGainTheTicketOfAnothers`
and `aPlainTaskSavesEachRowWhoseTicketsAreKnown`. Eight of their eleven cases failed without the fix, and the other three
are ordinary uses. The tester's script passes.

## Cost
It was not timed. A plain task's write that states no tickets now fails if its request had read data of several grants, as
it does on the request's thread. That includes a row that was meant to have them all. The error names `carry`.

The tester also showed a loud change that the earlier fix had made, and that stays. A scheduled job's plain task calls one
`@Async` method for each patient, which reads and saves. Those calls are now part of one work, as they are if the job makes
them itself, so the second save fails. Give each patient a `Work.begin`.

## The last case
A plain task's row inside an effect now fails if it would get a ticket that the effect does not name. The expected failure
passes unchanged. See [one-work](../one-work.md).
