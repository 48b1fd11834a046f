# T29: protect hides rows from the owning component

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A component that owned a table with a policy for others counted no rows, and its migration updated none.

## Cause
`protect` forces row security, so the table's policies came to apply to its owner.

## Fix
Where it forces that, it adds a policy that passes all rows for the owner. A migration takes both away.

## Test
`MigrationsIT.anOwningComponentKeepsItsRowsThoughAPolicyIsForOthers`. It failed on 0.3.0, and passes now. The finder's
script now holds.
