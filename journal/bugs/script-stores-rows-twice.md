# T22: a script stores rows twice

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
300 inserts and a statement on a protected table stored 555 rows.

## Cause
A statement without tickets was tried bare, and again under the check if it used a protected table. The driver had
committed part of it by then.

## Fix
Several statements run once: checked if all can be planned, and otherwise bare.

## Test
`DriverIT.aScriptStoresEachRowOnce`. It failed on 0.3.0, and passes now. The finder's script now holds, with the tables
that have no tickets declared.
