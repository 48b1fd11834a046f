# T8: a racing upsert gets the wrong tickets

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
An upsert that met a row which had only just been inserted lost a ticket, or gained another patient's.

## Cause
The proposed row was noted only if a holder was visible, and the note outlasted its row.

## Fix
Each row of an upsert is noted, for its table and trigger depth. An update takes the note only if the old row was among
the holders of its keys, or collides with it.

## Test
`RowTicketsIT.anUpsertThatRacesAnInsertKeepsAllItsTickets`, and the two tests after it. It failed on 0.3.0, and passes
now. The finder's script now holds, with the tables that have no tickets declared.
