# One patient's revoke deleted the rows of 49 others

## Who found it

An independent tester, a model.

## How it showed

A job asked whether any note was new, and then updated 50 patients' notes in one JPQL statement. Every row gained the
ticket of the note that the query had found, and the purger deleted them all at its revoke.

## Cause

A statement used the entities' rule, by which the work's only source is the source of the change. An entity counts as a
source itself, so another patient's entity makes two and is refused. A statement's rows are never seen.

## Fix

Once a work has read data beyond its job's, an update that leaves `tickets` alone passes only on rows that have the
work's tickets already. The database had that mode for readers, so no SQL changed. The tickets of an encrypted value
that the work had saved reached other rows in the same way, and now count as a guess. That part comes from reading, and
has no test.

A job's own ticket still goes to every row that its statement changes, as the manual says. A listener that updates all
patients' rows must therefore set `tickets` itself.

## Test

`WardIT.aBulkUpdateGivesNoRowATicketThatWasOnlyRead` failed with the starter of 0.5.0, under both versions of Boot. The
tester's script now holds.

## Wrong guesses and failed fixes

The first idea was to trust every ticket that an open effect names. But the guard makes a handed-off task an effect
under all of its request's tickets, so that would have kept the loss on other threads. It was not built.

## Cost

A job that reads a row of another grant and then updates it in SQL is now refused, although adding the job's ticket
would be right. The database takes one list and one flag, so it cannot require some tickets and add others. Speed was
not measured.
