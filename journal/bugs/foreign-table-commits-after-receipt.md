# T36: a foreign table's write commits after the receipt

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
An insert through `postgres_fdw` committed 5.5 s after the receipt.

## Cause
It takes no local transaction id, and so seemed no write.

## Fix
Its lock counts as a write. A foreign table needs a declaration, and no statement may copy to one.

## Test
`CopiesIT.aForeignTableIsWrittenUnderTheCheck`. It failed on 0.3.0, and passes now. The finder's script now holds, with
the tables that have no tickets declared.
