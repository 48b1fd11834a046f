# T2: the second of two statements streams past the check

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
With a fetch size, `INSERT ...; SELECT ...` gave all the revoked rows after the first batch.

## Cause
The driver opens a portal for each statement, and only the first was looked at.

## Fix
Several statements are fetched whole.

## Test
`DriverIT.theSecondOfTwoStatementsIsNotStreamedPastTheCheck`. It failed on 0.3.0, and passes now. The finder's script
now holds, with the tables that have no tickets declared.
