# Another owner's foreign key kept every revoked row of a table

## Who found it
An independent tester, a model.

## How it showed
One row of another owner's table referred to a revoked row, and the purge kept all 51.

## Cause
The owner could not read that table, so each row was taken to be needed.

## Fix
A key that only refuses, and cannot be deferred, now answers for itself. Any other key from a table that the owner
cannot read still keeps all the rows, which the purge's warning counts.

## Test
`PurgeIT.aTableThatTheOwnerCannotReadKeepsOnlyTheRowsThatItRefersTo`, which failed before.
