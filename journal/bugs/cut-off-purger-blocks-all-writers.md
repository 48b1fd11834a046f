# A purger that was cut off stopped every writer of its table

## Who found it
An independent tester, a model.

## How it showed
A table had a delete trigger, and a component's link was cut during its purge. Another role's insert still waited 25 s
later.

## Cause
The purge turns such triggers off, and holds that lock until its client commits.

## Fix
The server ends a purge whose client is silent for 5 s, as it does a commit.

## Test
`PurgeIT.aPurgeThatIsCutOffHoldsWritersUpOnlyForAWhile`, which failed before.
