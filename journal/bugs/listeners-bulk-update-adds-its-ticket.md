# A listener's bulk update tied every patient's rows to its job

## Who found it
A fixer, a model, who read the code while mending [the same loss for a read](bulk-update-ties-rows-to-one-patient.md).
Another reproduced it on the running system.

## How it showed
One patient's Kafka job marked 50 patients' notes as filed with one JPQL update. After that patient's revoke, the purger
had deleted all 49 other notes.

## Cause
An update that left `tickets` alone gave each row its job's or its effect's ticket, as the manual said. The same change
to entities was refused, because their tickets count as several sources.

## Fix
SQL now follows the entities' rule. The trigger reports the old tickets of each row that it would treat in this way, and
the statement is taken back if the work would add a ticket to rows of more than one other source. The work remembers
those rows, so a loop or a JDBC batch is refused too. Rows that have the ticket already count as well. Otherwise a loop
in auto-commit mode would get one patient further each time that its job ran again.

To add no ticket at all would have been simpler. It was rejected because a job that updates one row of another app's is
an ordinary use.

A ticket names no patient. So an update that happens to match the rows of just one other grant still adds the job's
ticket, as a change to that entity does. Nothing tells it from the ordinary use.

## Test
`WardIT.updatesDoNotTieRowsOfSeveralGrantsToOneTicket` failed without the fix. With a real listener, 49 of 49 rows now
stay. The test also showed that a JDBC batch was always refused in an effect of a reader's request, since the reader's
ticket counted as the batch's data. That is mended too.

## Cost
An update of one patient's rows from several apps must now set `tickets`. Each such row makes one more report, whose
time was not measured. `protect.sql` takes one more option.
