# A revoke over HTTP that ended a grant named no similar one

## Who found it
An earlier developer, a model, who listed it as a limit of the design.

## How it showed
A revoke of `labs` ended that grant and said nothing of a live `labs meds`, or of the same grant under `Patient/8`. Only the command, which asks for a
preview too, named them.

## Cause
To save time, the log looked only beside targets that had ended nothing.

## Fix
It looks beside every target. Those that ended something come last, within the same share of work for a request.

## Test
`PatientAnswerTest.aRevokeThatHitsPointsToWhatItLeavesLive` and `BulkResultsIT.aRevokeInJavaThatEndsAGrantNamesTheOverlappingOne`.

## Cost
The leader goes through each patient's row once more, for up to 1,000 rows of a request. It has usually read that row already. The time was not
measured.
