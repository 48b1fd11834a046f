# M10, the rest: a revoked row holds back a plain parent

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
Deleting a row of a table without tickets failed on the foreign key of a revoked row.

## Cause
Only a protected table had the trigger that clears revoked rows out of the way of a deletion.

## Fix
`protect`, a migration and `declare_no_patient_data` give the parent that trigger too, if their caller may. A change of
the parent's key [has its own fix](revoked-child-blocks-key-change.md).

## Test
`ValidWorkIT.aRevokedRowHoldsBackNoParentWithoutTickets`. It was an expected failure before the fix, and passes now.
`aLiveRowStillHoldsBackItsPlainParentAfterAMigration` checks the other side.

## Cost
Protecting or migrating a table also locks such parents.
