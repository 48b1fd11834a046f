# T35: a migration ends early, and drops grants

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
`SET CONSTRAINTS ALL IMMEDIATE` ended it, and any migration dropped the grants on the stored table.

## Cause
Its end is a deferred trigger, and the view's grants replaced the table's.

## Fix
The trigger queues a second step. If that runs at once, this is no commit, and it defers itself again. The grants are
recorded and given back, unless the migration revoked them.

## Test
`MigrationsIT.onlyTheCommitEndsIt` and `aGrantOnTheStoredTableStaysUnlessItIsRevoked`. It failed on 0.3.0, and passes
now. The finder's script now holds.
