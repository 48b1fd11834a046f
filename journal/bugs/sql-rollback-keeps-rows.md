# T20: a ROLLBACK in SQL undoes nothing

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
Under a ticket in auto-commit mode, the statements after `BEGIN` were each committed.

## Cause
`BEGIN` ran in a transaction of the library's own.

## Fix
It is refused under a ticket. Without one it goes to the driver as it is, in a batch too.

## Test
`DriverIT.aTransactionInSqlIsRefusedBeforeItsRollbackCanFail`. It failed on 0.3.0, and passes now. The finder's script
now holds, with the tables that have no tickets declared.
