# A sweep that had begun deleted rows after the owner had said no

## Who found it
An independent tester, a model.

## How it showed
A sweep waited for a migration that turned the default purge off, and then deleted a row.

## Cause
It read the choice only at its start.

## Fix
The default purge reads it again in each deleting transaction, under a lock that keeps it from changing.

## Test
`PurgeIT.aSweepThatHasBegunDeletesNothingOnceTheOwnerHasSaidNo`, which failed before.
