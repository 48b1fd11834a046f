# M27: a moved row keeps its first ticket

## Who found it
A reader of the code and the manual of release 0.3.0, a model. It was read, and not run.

## How it showed
A row that an old program moved to another patient kept its ticket through `--finish`.

## Cause
A filled row was not looked at again.

## Fix
Until `--finish`, a trigger takes the ticket from a row whose grant's parts change. To compare every ticket at the end
would guess: a revoked grant has no ticket to compare with, and earlier runs may have named other apps.

## Test
`BackfillIT.aRowThatAnOldProgramMovesGetsItsNewPatientsTicket`. It failed on 0.3.0, and passes now.

## Cost
Old programs' updates run that trigger meanwhile.
