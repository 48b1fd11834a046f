# D1: a rewritten batch stores one row

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
With `reWriteBatchedInserts=true`, a batch of 100 stored one row, with no error.

## Cause
The driver then keeps one query for all the lists of parameters, and the copy of the batch went by the queries.

## Fix
The copy goes by the parameters. The statement also counts its own `addBatch` calls, and refuses a batch if the driver
shows another number.

## Test
`DriverIT.aRewrittenBatchStoresEveryRow`. It failed on 0.3.0, and passes now. The finder's script now holds, with the
tables that have no tickets declared.
