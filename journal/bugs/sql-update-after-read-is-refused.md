# A job could not update a row that it had read

## Who found it
The fixer, a model, whose fix of [a bulk update](bulk-update-ties-rows-to-one-patient.md) caused it.

## How it showed
A job read another grant's row, and its update of that row in SQL failed with `FL003`.

## Cause
The database got one list of tickets, and could either add all of them or require all of them. Once the work had read
anything, it required the job's ticket too.

## Fix
`TicketScope.additionFrom` names the tickets that may be added. A row must have the others already.

## Test
`WardIT.aRowThatWasReadGainsTheTicketOfTheEffectThatUpdatesIt` failed without the fix. The cost was not measured.
