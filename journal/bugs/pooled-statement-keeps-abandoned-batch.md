# T7: a pooled statement keeps an abandoned batch

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
With DBCP2's statement pool, the next borrower stored a batch that had been given up.

## Cause
Calls go to the driver's statement, so the pool never knew that there was a batch to clear.

## Fix
A statement is cleared when it is borrowed and when it is closed, and its limits are put back.

## Test
`PoolsIT.aKeptStatementForgetsAnAbandonedBatch`. It failed on 0.3.0, and passes now. The finder's script now holds, with
the tables that have no tickets declared.
